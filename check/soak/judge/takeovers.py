"""Judges what idle devices showed and said while their node or front was still away."""

from check.soak.judge.calls import NEVER, Call
from check.soak.judge.model import Model
from check.soak.judge.streams import PRESENCE
from check.soak.judge.verdicts import Verdicts


def watch_of(model: Model, home: str) -> Call:
    return next(call for call in model.calls_of[home] if call.verb == "watch")


def pushes_go_on(model: Model, v: Verdicts) -> None:
    slowest: dict[str, float] = {}
    for due in model.record.noted("due"):
        promise, until = due["promise"], due["t"] - due["within"]
        for watch in (watch_of(model, home) for home in due["homes"]):
            shown = {seen.send: seen.at for seen in model.sightings[watch.n]}
            for send in model.owed(model.devices[watch.home].account):
                if due["begin"] < send.begin and send.saved < until:
                    delay = shown.get(send, NEVER) - send.saved
                    slowest[promise] = max(slowest.get(promise, 0), delay)
                    if not v.holds(promise, delay <= due["within"]):
                        faults = model.faults_during(send.begin, send.saved)
                        v.broken(promise, f"{watch} took {delay:.1f} s to show {send}{faults}")
    v.remarks |= {promise: f"the slowest took {secs:.1f} s" for promise, secs in slowest.items()}


def silence_is_noticed(model: Model, v: Verdicts) -> None:
    for note in model.record.noted("silent"):
        for watch in (watch_of(model, home) for home in note["homes"]):
            events = [row.get("event") for at, row in watch.outputs if at < note["t"]]
            said = [event for event in events if event in PRESENCE]
            if "ready" in said and not v.holds("W6", said[-1] == "offline"):
                v.broken("W6", f"{watch} had not said offline by {note['t']:.1f} s")


CHECKS = [pushes_go_on, silence_is_noticed]
