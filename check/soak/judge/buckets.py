"""Judges what devices were told while the bucket was down."""

from check.soak.judge.model import Model, claims_current
from check.soak.judge.verdicts import Verdicts


def changes_wait(model: Model, v: Verdicts) -> None:
    for call in (call for call in model.calls if call.about.get("no_ledger")):
        is_done = call.code == 0 or call.last.get("status") in ("done", "confirmed")
        if not v.holds("K1", not is_done):
            v.broken("K1", f"{call} was done while the ledger was down: {call.last}")


def nothing_is_skipped(model: Model, v: Verdicts) -> None:
    for call in (call for call in model.calls if call.about.get("no_history")):
        so_far = (other for other in model.calls_of[call.home] if other.start <= call.start)
        shown = {seen.send for other in so_far for seen in model.sightings[other.n]}
        owed = model.owed(model.devices[call.home].account)
        missing = [send for send in owed if send.saved < call.start and send not in shown]
        if missing and not v.holds("K4", not claims_current(call)):
            v.broken("K4", f"{call} was current without {missing[0]}")


CHECKS = [changes_wait, nothing_is_skipped]
