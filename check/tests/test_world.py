"""The driver asks for nothing that the docs forbid. This needs the real program."""

import unittest

from check.drive.world import World
from check.record import Task, load
from check.tests.settings import needs_program, with_cluster


@needs_program
class Populating(unittest.TestCase):
    def test_the_scripts_can_be_played_beside_an_odd_number_of_people(self) -> None:
        setting, _ = with_cluster(self, 1)
        world = World(setting, 5, 1)
        with world.chatting([]), world.churning():
            pass
        setting.record.close()
        path = setting.folder / "record.jsonl"
        tasks = [event for event in load(path) if isinstance(event, Task)]
        self.assertEqual([task.name for task in tasks if not task.done], [])
        self.assertTrue(any(t.name.startswith("policy") and t.name.endswith("q0)") for t in tasks))
