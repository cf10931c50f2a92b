"""Judges files: what is listed, what is fetched, and by whom."""

from check.soak.judge.model import Model
from check.soak.judge.verdicts import Verdicts


def listings(model: Model, v: Verdicts) -> None:
    for seen in model.all_sightings():
        listed, sent = seen.row.get("file", {}), seen.send.file
        has_file = "text" in seen.row and (listed or sent)
        if has_file and not v.holds("F1", listed.get("bytes") == sent.get("bytes")):
            v.broken("F1", f"{seen.call} lists {listed} for {seen.send}, which had {sent}")


def downloads(model: Model, v: Verdicts) -> None:
    written = {note["call"]: note["sha256"] for note in model.record.noted("fetched")}
    deletions = [s for s in model.sends.values() if s.verb == "delete" and not s.lossy]
    for call in (call for call in model.calls if call.n in written):
        send, device = model.by_id.get(call.about["target"]), model.devices[call.home]
        if call.about["listed"] and not v.holds("F2", call.code == 0):
            v.broken("F2", f"{call} could not fetch the file of {send}: {call.errors[:200]}")
        if not send:  # Its sender was killed before it told the id.
            continue
        got = written[call.n]
        if (got or call.code == 0) and not v.holds("F1", got == send.file.get("sha256")):
            v.broken("F1", f"{call} wrote other bytes than those of {send}")
        # A device that has an empty file's message has nothing left to fetch.
        is_removed = call.start > device.confirmed_out and send.file.get("bytes")
        is_out = is_removed or model.entitled(device.account, send) is False
        for deletion in (s for s in deletions if s.target == send.id and s.saved < call.start):
            is_current = "warning" not in call.errors and call.end < device.asked_out
            is_out = is_out or (is_current and model.entitled(device.account, deletion))
        if is_out and not v.holds("F3", not got and call.code != 0):
            v.broken("F3", f"{call} had no right to the file of {send}")


CHECKS = [listings, downloads]
