"""The driver itself must not stall a command, or lose track of a home."""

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


class Spreading(unittest.TestCase):
    def test_commands_and_the_driver_agree_on_which_folder_holds_a_home(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            maker = folder / "maker"
            maker.write_text('#!/bin/sh\nmkdir -p "$3"\n')
            maker.chmod(0o700)
            with closing(Recorder(folder / "record.jsonl")) as record:
                setting = Setting(maker, folder, folder, record, 1, folder / "second")
                devices = [Device(setting, f"ann.{n}", {}, 0) for n in range(8)]
                for device in devices:
                    device.run("status")
            self.assertTrue(all(device.path.is_dir() for device in devices))
            self.assertEqual({d.path.parent.name for d in devices}, {"homes", "second"})
