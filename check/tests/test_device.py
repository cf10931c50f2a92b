"""The driver itself must not stall a command."""

import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from check.drive.device import Device
from check.drive.program import Setting, spawn
from check.record import Line, Recorder


class Feeding(unittest.TestCase):
    def test_input_and_answers_may_both_outgrow_their_pipes(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            echo = folder / "echo"
            echo.write_text("#!/bin/sh\nexec cat\n")
            echo.chmod(0o700)
            with closing(Recorder(folder / "record.jsonl")) as record:
                device = Device(Setting(echo, folder, folder, record, 1), "home", {}, 0)
                texts = [f'{{"text": "{"x" * 1000}"}}'] * 4000
                answers: list[Line] = []
                spawn(lambda: answers.extend(device.run("send", stdin=texts).lines)).join(30)
                self.assertEqual(len(answers), len(texts))
