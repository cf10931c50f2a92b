"""Which edits, deletions and reactions a member who was out of a group must have, and may have.

The rule is D12 in crates/client/README.md.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import Model, Send, overlaps


def replaces(later: Send, change: Send) -> bool:
    """Whether `later` takes the place of a change to the same message, if it comes after it."""
    kinds = {change.verb, "delete"} if change.verb == "edit" else {change.verb} - {"delete"}
    return later is not change and later.account == change.account and later.verb in kinds


class Returns:
    def __init__(self, model: Model) -> None:
        self.model = model
        self.accounts = {device.account for device in model.devices.values()}
        self.upgraded = max((n["t"] for n in model.record.noted("upgraded")), default=-NEVER)
        self.watches = [call for call in model.calls if call.verb == "watch"]
        self.changes: dict[str, list[Send]] = defaultdict(list)
        self.additions: dict[tuple[str, str], list[Call]] = defaultdict(list)
        self.first_wrote: dict[tuple[str, str], float] = defaultdict(lambda: NEVER)
        self._passed: dict[tuple[str, Send], float] = {}
        for send in model.sends.values():
            if not send.is_text:
                self.changes[send.target].append(send)
            elif not send.lossy:
                seat = send.chat, send.account
                self.first_wrote[seat] = min(self.first_wrote[seat], send.saved)
        for call in model.calls:
            if call.args[:2] == ["group", "add"] and call.code == 0:
                self.additions[call.about["chat"], call.about["name"]].append(call)

    def may_have(self, account: str, change: Send, at: float) -> bool:
        """It has been a member since, and the change was not replaced while it was still out."""
        if change.refused or change.begin >= at or self.was_out(account, change, at):
            return False
        return not any(
            replaces(later, change)
            and change.last_saved < later.begin
            and self.is_firm(later, at, at)
            and self.was_out(account, change, later.saved)
            and self.all_have(later, change)
            for later in self.changes[change.target]
        )

    def must_have(self, account: str, change: Send, call: Call) -> bool:
        """Whether a call that says that it is current must know of the change."""
        if self.model.entitled(account, change):
            return change.saved < call.start and not change.lossy
        is_firm = self.is_firm(change, call.start, call.end)
        return is_firm and self.passed(account, change) < call.start

    def was_out(self, account: str, change: Send, until: float) -> bool:
        return self.model.is_member(account, change.chat, change.begin, until) is False

    def is_firm(self, change: Send, begin: float, end: float) -> bool:
        """It is saved for good, and waits for no unfinished removal of its device."""
        device = self.model.devices[change.home]
        is_proved = change.saved < device.asked_out and device.confirmed_out < begin
        return change.saved < begin and not change.lossy and (end < device.asked_out or is_proved)

    def all_have(self, later: Send, change: Send) -> bool:
        """Whoever has only the earlier of two changes takes it for the latest, and passes it on."""
        entitled = self.model.entitled
        return all(entitled(it, change) is False or entitled(it, later) for it in self.accounts)

    def passed(self, account: str, change: Send) -> float:
        """The time by which another member must have passed the change on, or NEVER."""
        if (account, change) not in self._passed:
            model, ends = self.model, [NEVER]
            for call, begin, end in self.chances(account, change):
                device = model.devices[call.home]
                is_kept = not any(overlaps(change.begin, end, loss) for loss in model.losses)
                is_kept = is_kept or all(
                    it["t"] < begin or end < it["since"] for it in model.losses
                )
                if is_kept and end < device.asked_out and model.entitled(device.account, change):
                    ends.append(end)
            self._passed[account, change] = min(ends) if change.begin > self.upgraded else NEVER
        return self._passed[account, change]

    def chances(self, account: str, change: Send) -> Iterator[tuple[Call, float, float]]:
        """An addition passes on before it ends. A member who has written gets 30 calm seconds."""
        model, chat = self.model, change.chat
        for call in self.additions[chat, account]:
            if change.saved < call.start:
                yield call, call.start, call.end
        for since, until, is_in in model.members[chat, account].spans:
            for call in self.watches if is_in and max(since, change.saved) + 30 < until else ():
                begin, other = (
                    max(since, change.saved, call.start),
                    model.devices[call.home].account,
                )
                end = model.after_calm(begin, 30)
                if end < min(until, call.signalled, call.end):
                    if self.first_wrote[chat, other] < begin:
                        if model.is_member(other, chat, begin, end):
                            yield call, begin, end
