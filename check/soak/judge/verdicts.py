"""The promises that are judged, and the tally for each. `check/promises.md` has them in full."""

from __future__ import annotations

from collections import Counter, defaultdict

TITLES = {
    "P1": "a saved message is never lost",
    "P2": "no majority, no save; a refused send never appears",
    "P3": "same facts, same tree and keys",
    "P4": "in step within 30 s of a heal",
    "P5": "every member device reads everything",
    "P6": "a removed device reads nothing new",
    "P7": "a removed device writes nothing",
    "P8": "shown once, in send order",
    "P9": "a held message holds no other sender",
    "P10": "a survivor or the shares read all and chat",
    "P11": "a removed author's messages stay readable",
    "P12": "history is never wrong",
    "H1": "a removal and an add that cross both stand",
    "H6": "account changes stand",
    "C1": "current means that all has been shown",
    "C2": "unconfirmed sends settle",
    "C3": "exit codes match answers",
    "C4": "no crash and no hang",
    "C5": "what is shown is what was sent",
    "C6": "one seq everywhere",
    "C7": "history is not shown as news",
    "C8": "commands outlive the home's owner",
    "C9": "a kill loses one line at most",
    "C10": "a deleted cache comes back",
    "C11": "a removed device says so",
    "C14": "search finds a message",
    "W1": "--after skips and repeats nothing",
    "W2": "reset exactly when the position is lost",
    "W3": "one key, one message",
    "W4": "saved is said only of the text given",
    "W5": "offline and online are true",
    "W6": "an idle device notices a silent line",
    "G1": "a group is read from joining to leaving only",
    "G2": "an account's devices hold the same messages",
    "G3": "group changes stand",
    "G4": "only an admin changes a group, and not against a senior",
    "G5": "all members list the same name, members and admins",
    "F1": "a file is what was sent",
    "F2": "a saved file can be fetched",
    "F3": "no file is fetched by one who is out, or once it is deleted",
    "A1": "edits and deletions",
    "A2": "reactions",
    "A3": "a block hides",
    "A4": "contacts and read marks agree",
    "A6": "one safety number",
    "A11": "a receipt is true",
    "A12": "word of typing is true, and stays among members",
    "A13": "a display name is its own account's",
    "B1": "a backup has all before it, at one instant",
    "B3": "a restore undoes no removal",
    "B4": "devices keep what a restore lost",
    "B7": "old disks beside a follower save nothing",
    "K1": "no change is done while the ledger is down",
    "K2": "texts and bars do without the ledger",
    "K3": "a restore with the ledger loses no change",
    "K4": "old history that is out of reach is not skipped",
    "K5": "the backup in a bucket stays whole",
    "O1": "a minority's fault stops nothing",
    "O2": "the cluster mends itself",
    "O3": "a sound majority serves",
    "O4": "a rolling restart fails no send",
    "O5": "cluster status is true",
    "O9": "one wrong clock dates nothing",
    "O11": "a revoked operator is not obeyed",
    "O12": "the audit log has every order",
    "R1": "losing a front costs only its devices a reconnect",
    "R2": "a device with a link uses only the front",
    "R5": "pushes go on while a device's node is away",
    "R6": "pushes go on while one of several fronts is away",
    "U1": "an upgrade from the last release keeps everything",
    "U2": "a rolling upgrade fails no send",
    "S1": "no plain text on the nodes",
    "S2": "no plain text in a home",
    "L1": "the size limit",
    "L2": "service returns after overload",
}


class Verdicts:
    def __init__(self) -> None:
        self.cases = Counter[str]()
        self.evidence: dict[str, list[str]] = defaultdict(list)
        self.remarks: dict[str, str] = {}

    def holds(self, promise: str, truth: object) -> bool:
        """Counts one case. The caller gives its evidence to `broken` if this returns false."""
        self.cases[promise] += 1
        return bool(truth)

    def broken(self, promise: str, evidence: str) -> None:
        self.evidence[promise].append(evidence)

    def of(self, promise: str) -> str:
        if self.evidence.get(promise):
            return "BROKEN"
        return "held" if self.cases[promise] else "not exercised"
