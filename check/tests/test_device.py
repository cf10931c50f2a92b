"""The driver itself must not stall a command, or lose track of a home."""

import unittest
from dataclasses import replace

from check.drive.device import Device
from check.drive.program import spawn
from check.record import Line
from check.tests.settings import with_script


class Feeding(unittest.TestCase):
    def test_input_and_answers_may_both_outgrow_their_pipes(self) -> None:
        device = Device(with_script(self, "exec cat"), "home", {}, 0)
        texts = [f'{{"text": "{"x" * 1000}"}}'] * 4000
        answers: list[Line] = []
        spawn(lambda: answers.extend(device.run("send", stdin=texts).lines)).join(30)
        self.assertEqual(len(answers), len(texts))


class Spreading(unittest.TestCase):
    def test_commands_and_the_driver_agree_on_which_folder_holds_a_home(self) -> None:
        setting = with_script(self, 'mkdir -p "$3"')
        setting = replace(setting, second_folder=setting.folder / "second")
        devices = [Device(setting, f"ann.{n}", {}, 0) for n in range(8)]
        for device in devices:
            device.run("status")
        self.assertTrue(all(device.path.is_dir() for device in devices))
        self.assertEqual({d.path.parent.name for d in devices}, {"homes", "second"})
