"""A bucket in a MinIO server on loopback, with keys that only this run knows."""

import http.client
import os
import secrets
import subprocess
import time
from contextlib import closing, suppress
from pathlib import Path

from check.drive.nodes import WHOLE_S, free_ports
from check.record import now


class Bucket:
    def __init__(self, program: Path, folder: Path) -> None:
        self._program, self._folder = program, folder
        self._addr = f"127.0.0.1:{free_ports(1)[0]}"
        self._key, self._secret = secrets.token_hex(8), secrets.token_hex(16)
        self._process: subprocess.Popen[bytes] | None = None
        (folder / "data/chat").mkdir(parents=True)
        (folder / "key").write_text(f"{self._key}\n{self._secret}\n")
        self.url = f"http://{self._addr}/chat"
        self.access = [self.url, "--credentials", str(folder / "key")]

    def start(self) -> None:
        env = {"HOME": str(self._folder), "PATH": os.environ["PATH"], "GOMAXPROCS": "2"}
        env |= {"MINIO_ROOT_USER": self._key, "MINIO_ROOT_PASSWORD": self._secret}
        env |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        argv: list[str | Path] = [self._program, "server", "--address", self._addr, "data"]
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(
                argv, cwd=self._folder, env=env, stdout=log, stderr=log
            )
        until = now() + WHOLE_S
        while not self._is_ready():
            if now() > until:
                raise subprocess.TimeoutExpired(argv, WHOLE_S)
            time.sleep(0.2)

    def _is_ready(self) -> bool:
        with suppress(OSError), closing(http.client.HTTPConnection(self._addr, timeout=5)) as web:
            web.request("GET", "/minio/health/cluster")
            return web.getresponse().status == 200
        return False

    def signal(self, number: int) -> None:
        assert self._process
        self._process.send_signal(number)

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
