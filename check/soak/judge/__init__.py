"""Judges a record against every promise that can be judged from it, and prints the verdicts."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Callable

from check.record import Line
from check.soak.judge import (
    admins,
    buckets,
    files,
    history,
    operators,
    revisions,
    sends,
    signals,
    state,
    streams,
    takeovers,
)
from check.soak.judge.calls import NEVER, Record
from check.soak.judge.model import Model, is_message
from check.soak.judge.verdicts import TITLES, Verdicts

CHECKS: list[Callable[[Model, Verdicts], None]]
CHECKS = [*sends.CHECKS, *streams.CHECKS, *history.CHECKS, *state.CHECKS]
CHECKS += [*admins.CHECKS, *files.CHECKS, *revisions.CHECKS, *signals.CHECKS]
CHECKS += [*buckets.CHECKS, *operators.CHECKS, *takeovers.CHECKS]


def judge(model: Model) -> Verdicts:
    verdicts = Verdicts()
    for check in CHECKS:
        check(model, verdicts)
    return verdicts


def obstacles(record: Record) -> list[str]:
    """Why a record with nothing broken can't be said to have held."""
    found = [f"the recorder failed: {note['trace']}" for note in record.noted("recorder_error")]
    found += [f"{note['name']} failed: {note['why']}" for note in record.noted("not_staged")]
    tasks = [task for task in record.noted("task") if task["name"] != "cluster wait"]
    found += [f"the driver could not {task['name']}" for task in tasks if not task["done"]]
    return found if record.noted("finished") else [*found, "the run did not finish"]


def figures(model: Model) -> Line:
    shows = [s for s in model.all_sightings() if s.call.verb in ("sync", "watch")]
    statuses = Counter(a.status for send in model.sends.values() for a in send.attempts)
    devices = model.devices.values()
    return {
        "seed": model.run["seed"],
        "nodes": model.run["nodes"],
        "secs": round(model.record.notes[-1]["t"] - model.run["t"]),
        "injected": dict(Counter(note["name"] for note in model.record.noted("injected"))),
        "saved": sum(send.told_saved < NEVER for send in model.sends.values()),
        "refused": statuses["refused"],
        "unconfirmed": statuses["unconfirmed"],
        "shows": sum(is_message(seen.row) for seen in shows),
        "commands": len(model.calls),
        "devices": sum(device.joined < NEVER for device in devices),
        "removed": sum(device.confirmed_out < NEVER for device in devices),
    }


def report(model: Model, verdicts: Verdicts, examples: int) -> None:
    print(", ".join(f"{name} {value}" for name, value in figures(model).items()))
    for promise, title in TITLES.items():
        evidence, remark = verdicts.evidence.get(promise, []), verdicts.remarks.get(promise)
        count = f"{len(evidence)} in " if evidence else ""
        tally = f"{count}{verdicts.cases[promise]} cases" + (f"; {remark}" if remark else "")
        print(f"{promise:4} {verdicts.of(promise):13} {title} ({tally})")
        for text in evidence[:examples]:
            print(f"       {text}")
    errors = Counter(
        f"{call.verb}: {re.sub('[0-9a-f]{8,}', 'ID', call.errors)[:140]}"
        for call in sends.unexplained(model)
    )
    print(f"{errors.total()} commands ended in an error, which is not judged. The commonest:")
    for text, times in errors.most_common(3):
        print(f"  {times} of {text}")
