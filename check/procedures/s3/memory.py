"""As much of S3 as the program needs, with all objects in memory."""

import re
import threading
import zlib
from dataclasses import dataclass, field

Objects = dict[str, bytes]
"""Each object by its bucket and name, as in `bucket/some/name`."""


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: dict[str, str] = field(default_factory=dict)
    body: bytes = b""
    range: str = ""


@dataclass(frozen=True)
class Answer:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


def error(status: int, code: str) -> Answer:
    return Answer(status, f"<Error><Code>{code}</Code></Error>".encode())


class Memory:
    def __init__(self) -> None:
        self._objects: Objects = {}
        self._lock = threading.Lock()
        self.writes: list[Request] = []

    def snapshot(self) -> Objects:
        with self._lock:
            return dict(self._objects)

    def answer(self, request: Request) -> Answer:
        with self._lock:
            if request.method == "PUT":
                self.writes.append(request)
                self._objects[request.path] = request.body
                return Answer(200, headers=_describe(request.body))
            if request.method == "DELETE":
                self.writes.append(request)
                self._objects.pop(request.path, None)
                return Answer(204)
            if "/" not in request.path:
                return self._list(request.path, request.query)
            return _read(self._objects.get(request.path), request.range)

    def _list(self, bucket: str, query: dict[str, str]) -> Answer:
        prefix = f"{bucket}/{query.get('prefix', '')}"
        after = f"{bucket}/{query.get('continuation-token') or query.get('start-after', '')}"
        paths = sorted(path for path in self._objects if path.startswith(prefix) and path > after)
        page = paths[: min(int(query.get("max-keys", 1000)), 1000)]
        is_cut = len(page) < len(paths)
        text = f"<Name>{bucket}</Name><IsTruncated>{str(is_cut).lower()}</IsTruncated>"
        if is_cut:
            text += f"<NextContinuationToken>{page[-1].split('/', 1)[1]}</NextContinuationToken>"
        for path in page:
            text += f"<Contents><Key>{path.split('/', 1)[1]}</Key>"
            text += f"<Size>{len(self._objects[path])}</Size>"
            text += "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        return Answer(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())


def _describe(content: bytes) -> dict[str, str]:
    return {"ETag": f'"{zlib.crc32(content)}"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}


def _read(content: bytes | None, wanted: str) -> Answer:
    if content is None:
        return error(404, "NoSuchKey")
    if not (bounds := re.fullmatch(r"bytes=(\d+)-(\d*)", wanted)):
        return Answer(200, content, _describe(content))
    first, last = int(bounds[1]), min(int(bounds[2] or len(content)), len(content) - 1)
    if first >= len(content):
        return error(416, "InvalidRange")
    where = {"Content-Range": f"bytes {first}-{last}/{len(content)}"}
    return Answer(206, content[first : last + 1], _describe(content) | where)
