"""Settings for tests of the driver, which last as long as the test."""

import os
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from check.drive.cluster import Cluster, dev_cluster
from check.drive.program import Setting
from check.record import Recorder

PROGRAM = os.environ.get("LANTERNPOST_PROGRAM", "")
needs_program = unittest.skipUnless(PROGRAM, "LANTERNPOST_PROGRAM is not set")


def _scratch(test: unittest.TestCase) -> tuple[Path, Recorder]:
    folder = Path(test.enterContext(tempfile.TemporaryDirectory()))
    (folder / "homes").mkdir()
    return folder, test.enterContext(closing(Recorder(folder / "record.jsonl")))


def with_script(test: unittest.TestCase, script: str) -> Setting:
    """A shell script stands in for the program."""
    folder, record = _scratch(test)
    program = folder / "program"
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o700)
    return Setting(program, folder, folder, record, 1)


def with_cluster(test: unittest.TestCase, rate_per_s: float) -> tuple[Setting, Cluster]:
    """The real program, and a cluster of its own."""
    folder, record = _scratch(test)
    program = Path(PROGRAM).resolve()
    cluster = test.enterContext(dev_cluster(program, folder / "dev", record))
    return Setting(program, folder / "dev/cluster.json", folder, record, rate_per_s), cluster
