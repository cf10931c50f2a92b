"""A front, which shows whether the nodes take its key."""

import http.client
import shutil
from contextlib import closing, suppress
from pathlib import Path

from check.procedures.program import Program
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until

PORT = 7300
URL = f"http://127.0.0.1:{PORT}"


class Front:
    def __init__(self, program: Program, folder: Path, cluster: Path, key: Path, port: int) -> None:
        """It has a folder of its own, as it would have a machine."""
        self._address, self.log = f"127.0.0.1:{port}", folder / "log"
        folder.mkdir()
        own = ["--cluster", shutil.copy(cluster, folder), "--key", shutil.copy(key, folder)]
        with self.log.open("w") as log:
            args = ["front", *own, "--listen", self._address]
            self._process = program.start(*args, output=log.fileno())

    def is_ready(self) -> bool:
        with (
            suppress(OSError),
            closing(http.client.HTTPConnection(self._address, timeout=5)) as web,
        ):
            web.request("GET", "/health/ready")
            return web.getresponse().status == 200
        return False

    def must_be_ready(self) -> None:
        if not until(self.is_ready):
            said = self.log.read_text()[-300:]
            raise BrokenError("locked-out", f"a front with the present key is not ready: {said}")

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
