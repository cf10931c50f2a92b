"""Judges receipts, typing and display names. Any of them may be missing, but none may be false."""

from collections import defaultdict

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import Model
from check.soak.judge.verdicts import Verdicts

TYPING_S = 45
"""Word of typing lasts 15 s from its arrival, which a frozen node or device can delay."""


def receipts(model: Model, v: Verdicts) -> None:
    """A11: a receipt ends at a message that its account may read."""
    seen = (s for s in model.all_sightings() if "seq" in s.row and not s.send.lossy)
    numbered = {(s.call.home, s.row["chat"], s.row["seq"]): s.send for s in seen}
    for call in (call for call in model.calls if call.verb == "receipts"):
        for receipt in call.last.get("receipts", []):
            if not v.holds("A11", receipt["read"] <= receipt["delivered"]):
                v.broken("A11", f"{call} has more read than delivered in {receipt}")
            send = numbered.get((call.home, call.last["chat"], receipt["delivered"]))
            if send and send.begin < call.end and model.entitled(receipt["name"], send) is False:
                v.broken("A11", f"{call} says that {receipt['name']} has {send}")


def typing(model: Model, v: Verdicts) -> None:
    """A12: whoever is shown as typing has said so there, while both accounts were members."""
    said: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for call in (call for call in model.calls if call.verb == "typing"):
        account = model.devices[call.home].account
        said[account, model.chat_key(account, call.about["chat"])].append(call)
    for call in (call for call in model.calls if call.verb == "receipts"):
        account = model.devices[call.home].account
        chat = model.chat_key(account, call.about["chat"])
        for at, name in ((at, name) for at, row in call.outputs for name in row["typing"]):
            seats = (
                [model.is_member(who, chat, word.start, at) for who in (name, account)]
                for word in said[name, chat]
                if word.start < at < word.end + TYPING_S
            )
            if not v.holds("A12", any(False not in pair for pair in seats)):
                v.broken("A12", f"{call} says that {name} is typing")


def display_names(model: Model, v: Verdicts) -> None:
    """A13: a message bears only a display name that its own account has set."""
    chosen = {
        (model.devices[call.home].account, call.about["display_name"]): call.start
        for call in model.calls
        if "display_name" in call.about
    }
    for seen in model.all_sightings():
        name = seen.row.get("display_name")
        if name and not v.holds("A13", chosen.get((seen.send.account, name), NEVER) < seen.at):
            v.broken("A13", f"{seen.call} shows {seen.send} under the name {name}")


CHECKS = [receipts, typing, display_names]
