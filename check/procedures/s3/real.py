"""A real MinIO or Garage, to which the store passes each request."""

import hashlib
import hmac
import http.client
import secrets
import subprocess
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import quote, urlsplit

from check.drive.nodes import free_ports
from check.procedures.s3.memory import Answer, Request
from check.procedures.waiting import until
from check.soak.drive.cluster import SetupError
from check.soak.drive.minio import Bucket

_REGION = "us-east-1"
_PASSED_ON = ("ETag", "Last-Modified", "Content-Range", "Content-Length")


class Server:
    def __init__(self, address: str, key: str, secret: str) -> None:
        self._address, self._key, self._secret = address, key, secret

    def answer(self, request: Request) -> Answer:
        path = quote(f"/{request.path}")
        query = "&".join(f"{k}={quote(v, safe='')}" for k, v in sorted(request.query.items()))
        headers = self._sign(request, path, query)
        if request.range:
            headers["range"] = request.range
        with closing(http.client.HTTPConnection(self._address, timeout=30)) as web:
            web.request(request.method, f"{path}?{query}".rstrip("?"), request.body, headers)
            answer = web.getresponse()
            kept = {name: value for name in _PASSED_ON if (value := answer.getheader(name))}
            return Answer(answer.status, answer.read(), kept)

    def _sign(self, request: Request, path: str, query: str) -> dict[str, str]:
        stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        digest = hashlib.sha256(request.body).hexdigest()
        headers = {"host": self._address, "x-amz-content-sha256": digest, "x-amz-date": stamp}
        names, scope = ";".join(headers), f"{stamp[:8]}/{_REGION}/s3/aws4_request"
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        summary = "\n".join([request.method, path, query, lines, names, digest]).encode()
        signed = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(summary).hexdigest()}"
        key = f"AWS4{self._secret}".encode()
        for part in [*scope.split("/"), signed]:
            key = hmac.digest(key, part.encode(), "sha256")
        proof = f"Credential={self._key}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {proof}"}


def minio(program: Path, folder: Path) -> Server:
    started = Bucket(program, folder)
    started.start()
    return Server(urlsplit(started.url).netloc, *Path(started.access[-1]).read_text().split())


def garage(program: Path, folder: Path) -> Server:
    inner, outer = (f"127.0.0.1:{port}" for port in free_ports(2))
    folder.mkdir()
    (folder / "garage.toml").write_text(
        f'metadata_dir = "meta"\ndata_dir = "data"\ndb_engine = "sqlite"\nreplication_factor = 1\n'
        f'rpc_bind_addr = "{inner}"\nrpc_public_addr = "{inner}"\n'
        f'rpc_secret = "{secrets.token_hex(32)}"\n'
        f'[s3_api]\ns3_region = "{_REGION}"\napi_bind_addr = "{outer}"\n'
    )
    argv: list[str | Path] = [program, "-c", "garage.toml"]
    with (folder / "log").open("ab") as log:
        subprocess.Popen([*argv, "server"], cwd=folder, stdout=log, stderr=log)

    def ask(*args: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*argv, *args], cwd=folder, capture_output=True, text=True)

    if not until(lambda: ask("status").returncode == 0):
        raise SetupError("Garage did not start")
    node = ask("node", "id", "--quiet").stdout.split("@")[0]
    key, secret = f"GK{secrets.token_hex(12)}", secrets.token_hex(32)
    ask("layout", "assign", "--zone", "here", "--capacity", "1G", node).check_returncode()
    ask("layout", "apply", "--version", "1").check_returncode()
    ask("key", "import", "--yes", key, secret).check_returncode()
    ask("key", "allow", "--create-bucket", key).check_returncode()
    return Server(outer, key, secret)
