"""The ways in which a seed can fail."""

from typing import Literal

Rule = Literal[
    "lost",
    "spoiled",
    "unrestorable",
    "readmitted",
    "quarantined",
    "revoked",
    "locked-out",
    "undone",
    "stuck",
    "crashed",
]


class BrokenError(Exception):
    """The program has broken a rule. The README says what each rule means."""

    def __init__(self, rule: Rule, evidence: str) -> None:
        super().__init__(f"{rule}: {evidence}")
        self.rule = rule
