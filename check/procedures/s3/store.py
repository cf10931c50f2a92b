"""The buckets of a run, their keys, and the trouble that the store is in."""

from collections.abc import Callable
from pathlib import Path

from check.procedures.s3.door import ADDRESS
from check.procedures.s3.memory import Answer, Memory, Objects, Request, error
from check.procedures.s3.real import Server
from check.soak.drive.cluster import SetupError

_ROOT = f"http://{ADDRESS[0]}:{ADDRESS[1]}/"
Trouble = Callable[[Request], Answer | None]
"""It may delay a request, or answer in the store's place."""


class Store:
    """With a real server, memory only mirrors what that has taken, so that clones are quick."""

    def __init__(self, folder: Path, real: Server | None = None) -> None:
        self._folder, self._real, self._memory = folder, real, Memory()
        self._keys: list[str] = []
        self._buckets: set[str] = set()
        self.harmed_at = 0
        """The count of writes when the check itself last changed an object."""
        self.trouble: Trouble | None = None
        self.key = folder / "no.key"
        """The file with the newest key, which opens every bucket."""

    def make_bucket(self, name: str) -> str:
        if self._real and (made := self._real.answer(Request("PUT", name))).status != 200:
            raise SetupError(f"the store made no bucket: {made}")
        self._buckets.add(name)
        return _ROOT + name

    def delete_bucket(self, url: str) -> None:
        self._buckets.remove(url.removeprefix(_ROOT))

    def add_key(self) -> None:
        name = f"key{int(self._keys[-1].removeprefix('key')) + 1}" if self._keys else "key1"
        self._keys.append(name)
        self.key = self._folder / f"{name}.key"
        self.key.write_text(f"{name}\nthe-secret-of-{name}\n")

    def end_old_keys(self) -> None:
        self._keys = self._keys[-1:]

    def clone(self, writes: int | None = None) -> "Store":
        """The store as it is, or as it was after so many writes."""
        twin = Store(self._folder)
        twin.key, twin._keys, twin._buckets = self.key, list(self._keys), set(self._buckets)
        for write in self._memory.writes[:writes]:
            twin._memory.answer(write)
        return twin

    @property
    def writes(self) -> int:
        return len(self._memory.writes)

    def moments(self, url: str, since: int) -> list[int]:
        """The counts of writes at which this bucket has just changed."""
        prefix, later = f"{url.removeprefix(_ROOT)}/", self._memory.writes[since:]
        return [since + n for n, write in enumerate(later, 1) if write.path.startswith(prefix)]

    def describe(self, moment: int) -> str:
        write = self._memory.writes[moment - 1]
        return f"{write.method} {write.path}"

    def objects(self, url: str) -> Objects:
        prefix = f"{url.removeprefix(_ROOT)}/"
        return {path: it for path, it in self._memory.snapshot().items() if path.startswith(prefix)}

    def write(self, path: str, content: bytes | None) -> None:
        self._pass_on(Request("DELETE" if content is None else "PUT", path, body=content or b""))
        self.harmed_at = self.writes

    def put_back(self, url: str, earlier: Objects) -> None:
        present = self.objects(url)
        for path in present.keys() | earlier.keys():
            if present.get(path) != earlier.get(path):
                self.write(path, earlier.get(path))

    def serve(self, key: str, request: Request) -> Answer:
        if key not in self._keys:
            return error(403, "InvalidAccessKeyId")
        if request.path.split("/")[0] not in self._buckets:
            return error(404, "NoSuchBucket")
        trouble = self.trouble
        return (trouble and trouble(request)) or self._pass_on(request)

    def _pass_on(self, request: Request) -> Answer:
        if not self._real:
            return self._memory.answer(request)
        answer = self._real.answer(request)
        if request.method in ("PUT", "DELETE") and answer.status < 300:
            self._memory.answer(request)
        return answer
