"""What a case is, and how it says that its bug has shown."""

from collections.abc import Callable
from dataclasses import dataclass

from check.known_issues.scene import Scene


class KnownIssueError(Exception):
    """The one assertion at which a case is expected to fail has failed."""


def expect(is_right: object, otherwise: str) -> None:
    if not is_right:
        raise KnownIssueError(otherwise)


@dataclass(frozen=True)
class Case:
    play: Callable[[Scene], None]
    depends_on_timing: bool

    @property
    def name(self) -> str:
        return self.play.__name__
