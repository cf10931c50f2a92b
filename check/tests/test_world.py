"""The driver asks for nothing that the docs forbid. This needs the real program."""

import os
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from check.drive.nodes import dev_cluster
from check.drive.program import Setting
from check.drive.world import World
from check.record import Recorder, Task, load

PROGRAM = os.environ.get("LANTERNPOST_PROGRAM", "")


@unittest.skipUnless(PROGRAM, "LANTERNPOST_PROGRAM is not set")
class Populating(unittest.TestCase):
    def test_the_scripts_can_be_played_beside_an_odd_number_of_people(self) -> None:
        program = Path(PROGRAM).resolve()
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "homes").mkdir()
        path = folder / "record.jsonl"
        with closing(Recorder(path)) as record, dev_cluster(program, folder / "dev", record):
            world = World(Setting(program, folder / "dev/cluster.json", folder, record, 1), 5, 1)
            with world.chatting([]), world.churning():
                pass
        tasks = [event for event in load(path) if isinstance(event, Task)]
        self.assertEqual([task.name for task in tasks if not task.done], [])
        self.assertTrue(any(t.name.startswith("policy") and t.name.endswith("q0)") for t in tasks))
