"""The marks file that an operator writes."""

import tempfile
import unittest
from pathlib import Path

from check.record import Mark, Restarted, load_marks


class Marks(unittest.TestCase):
    def setUp(self) -> None:
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "marks"

    def test_each_line_becomes_an_event(self) -> None:
        self.path.write_text("1.5 fault power loss\n\n9 all-restarted\n10 healed\n")
        events = [Mark(1.5, "fault", "power loss"), Restarted(9, 9), Mark(10, "healed")]
        self.assertEqual(list(load_marks(self.path)), events)

    def test_an_unknown_mark_is_named(self) -> None:
        self.path.write_text("1 heeled\n")
        with self.assertRaisesRegex(ValueError, "heeled"):
            list(load_marks(self.path))
