"""Serves a store over HTTP on loopback."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from check.drive.program import spawn
from check.procedures.s3.memory import Answer, Request

ADDRESS = ("127.0.0.1", 9000)
Serve = Callable[[str, Request], Answer]
"""Answers a request that was signed with the key of this id."""


class _Server(ThreadingHTTPServer):
    request_queue_size = 512
    serve: Serve

    def handle_error(self, *_: object) -> None:
        """Callers are killed all the time."""


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1

    def _answer(self) -> None:
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionError
        path, query = unquote(url.path).strip("/"), dict(parse_qsl(url.query))
        signer = re.search("Credential=([^/]*)/", self.headers.get("Authorization", ""))
        request = Request(self.command, path, query, body, self.headers.get("Range", ""))
        answer = self.server.serve(signer[1] if signer else "", request)
        self.send_response_only(answer.status)
        for name, value in ({"Content-Length": str(len(answer.body))} | answer.headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(answer.body)

    do_GET = do_HEAD = do_PUT = do_DELETE = _answer


@contextmanager
def door(serve: Serve) -> Iterator[None]:
    """Listens in the network of the calling thread."""
    with _Server(ADDRESS, _Handler) as server:
        server.serve = serve
        spawn(lambda: server.serve_forever(0.02))
        try:
            yield
        finally:
            server.shutdown()
