"""Each step of `habits` notices a program that does the wrong thing.

These need the real program, named by `LANTERNPOST_PROGRAM`. A fault changes what it is asked.
"""

import secrets
import unittest
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from unittest.mock import patch

from check.drive import habits
from check.drive.bystander import Bystander
from check.drive.device import Device
from check.drive.program import KEY, Setting
from check.record import Expected, Recorder, load
from check.tests.planted import Args, Fault, Plain, ignored, instead
from check.tests.settings import needs_program, with_cluster

RUN_PLAINLY = Device.run_plainly


def printed(change: Callable[[str], str]) -> Fault:
    def run(device: Device, *args: str) -> Plain:
        ran = RUN_PLAINLY(device, *args)
        ran.stdout = change(ran.stdout)
        return ran

    return "run_plainly", run


def any_key(device: Device, *args: str, **_: str) -> Plain:
    return RUN_PLAINLY(device, *args, key=KEY)


def unblock(args: Args) -> Args:
    return "unblock", args[1 if args[0] == "safety" else 2]


FAULTS: list[tuple[habits.Script, Fault, str]] = [
    (habits.requests, instead("requests", lambda _: ("unsettled",)), "a stranger's chat is a"),
    (habits.requests, ignored("accept"), "an accepted chat"),
    (habits.pages, instead("--before", lambda args: args[:-2]), "history comes in pages"),
    (habits.pages, instead("reply", lambda a: ("send", a[1], a[3])), "the last eight digits"),
    (habits.control_codes, printed(lambda text: text + "\u202e"), "control codes"),
    (habits.control_codes, printed(lambda text: text + "forged"), "a message's further lines"),
    (habits.standings, ignored("--verify"), "a verified number"),
    (habits.standings, instead("--verify", unblock), "`safety` ends no block"),
    (habits.standings, instead("remove", unblock), "`contact` ends no block"),
    (habits.standings, ignored("add"), "adding a contact"),
    (habits.wrong_shares, ignored("entrust"), "a retired share"),
    (habits.wrong_shares, ignored("entrust"), "another account's share"),
    (habits.wrong_shares, ignored("entrust"), "no share is entrusted"),
    (habits.naming_devices, ignored("twin"), "a label that fits two"),
    (habits.naming_devices, instead("--dry-run", lambda args: args[:-1]), "a dry run"),
    (habits.naming_devices, ignored("tWIN"), "a label names a device"),
    (habits.lost_position, instead("--after", lambda args: (*args[:-1], "start")), "a bot is told"),
    (habits.locked_home, ("run_plainly", any_key), "another key"),
]


def broken(setting: Setting, script: habits.Script) -> list[str]:
    """Plays a script for two new people, and gives the promises that it found broken."""
    tag = secrets.token_hex(4)
    path = setting.folder / f"{tag}.jsonl"
    with closing(Recorder(path)) as record:
        ann, bob = (Bystander(replace(setting, record=record), f"{n}{tag}", 0) for n in "ab")
        ann.sign_up(None)
        bob.sign_up(None)
        script(ann, bob)
    return [e.promise for e in load(path) if isinstance(e, Expected) and e.got != e.want]


@needs_program
class Habits(unittest.TestCase):
    def setUp(self) -> None:
        self.setting, _ = with_cluster(self, 0)

    def test_each_planted_fault_is_caught(self) -> None:
        for script, (method, faulty), promise in FAULTS:
            with self.subTest(promise), patch.object(Device, method, faulty):
                found = broken(self.setting, script)
                self.assertTrue(any(name.startswith(promise) for name in found), found)

    def test_each_script_passes_without_one(self) -> None:
        self.assertEqual({script for script, _, _ in FAULTS}, set(habits.SCRIPTS))
        for script in habits.SCRIPTS:
            with self.subTest(script.__name__):
                self.assertEqual(broken(self.setting, script), [])
