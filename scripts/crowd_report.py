#!/usr/bin/env python3
"""Adds up a run of `crowd.py`, from one folder of logs for each machine. Files may be gzipped.

Times are in ms, and up to 4.4% too high. It exits 1 unless every part has reported, with no
violation and nothing unfinished. A phase is void if the generators' p99 lag was over 10 ms.
"""

import argparse
import gzip
import json
import math
import re
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

Table = dict[str, Any]
# By what was timed and by second, how many times fell in each bucket.
Histograms = dict[str, dict[int, Counter[int]]]

INFINITE = 999
MAX_LAG_MS = 10
WINDOW_S = 10
ROLES = {"node": "node-*", "generator": "part-*", "front": "front-*"}
SHARES = (0.5, 0.9, 0.99, 0.999, 1)


def text(path: Path) -> str:
    data = path.read_bytes()
    return (gzip.decompress(data) if path.suffix == ".gz" else data).decode()


def tables(folder: Path, pattern: str) -> list[Table]:
    lines = (line for path in folder.glob(f"{pattern}*") for line in text(path).splitlines())
    return [json.loads(line) for line in lines if line.endswith("}")]


def no_times() -> Histograms:
    return defaultdict(lambda: defaultdict(Counter))


@dataclass
class Machine:
    folder: Path
    role: str
    samples: list[Table]
    probes: list[Table]
    reports: list[Table] = field(default_factory=list)
    times: Histograms = field(default_factory=no_times)


def load(folder: Path, all_times: Histograms) -> Machine:
    role = next((role for role, pattern in ROLES.items() if any(folder.glob(pattern))), "other")
    machine = Machine(folder, role, tables(folder, "machine.json"), tables(folder, "probes.json"))
    for line in tables(folder, "part-*.out"):
        machine.reports += [line] if "phases" in line else []
        for name, seconds in line.get("histograms", {}).items():
            for second, buckets in seconds.items():
                counts = {int(bucket): count for bucket, count in buckets.items()}
                machine.times[name][int(second)].update(counts)
                all_times[name][int(second)].update(counts)
    return machine


def end_ms(bucket: int) -> float:
    return math.inf if bucket == INFINITE else 2 ** (bucket / 16) / 1000


def during(seconds: dict[int, Counter[int]], span: range) -> Counter[int]:
    total: Counter[int] = Counter()
    for second in span:
        total.update(seconds.get(second, {}))
    return total


def quantile(counts: Counter[int], share: float) -> float:
    left = math.ceil(counts.total() * share)
    for bucket in sorted(counts):
        left -= counts[bucket]
        if left <= 0:
            return end_ms(bucket)
    return 0


def figures(values: Iterable[float]) -> str:
    return "; ".join(f"{it:.0f}" if it >= 100 else f"{it:.3g}" for it in values)


def ranks(values: Iterable[float], shares: Sequence[float] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values) or [0]
    return figures(ordered[math.ceil(len(ordered) * share) - 1] for share in shares)


def print_setup(machines: list[Machine]) -> None:
    """For each line of the generators' logs, when each machine's last generator wrote it."""
    ends: dict[str, dict[Path, float]] = defaultdict(dict)
    for machine in machines:
        for path in machine.folder.glob("part-*.log*"):
            for stamp, step in re.findall(
                r"^(\S+Z) +INFO [\d ]*([a-z' ]+)", text(path), re.MULTILINE
            ):
                ends[step][machine.folder] = max(
                    ends[step].get(machine.folder, 0), datetime.fromisoformat(stamp).timestamp()
                )
    pids = [path for machine in machines for path in machine.folder.glob("part-*.pid*")]
    print(f"{len(pids)} parts. Seconds after the first line: half of the machines; 90%; the last")
    first = min(min(times.values()) for times in ends.values())
    for step, times in ends.items():
        last = max(times, key=times.__getitem__).name
        print(f"  {step}: {ranks(it - first for it in times.values())} ({last})")


def print_times(times: Histograms, machines: list[Machine], span: range) -> None:
    for name, seconds in sorted(times.items()):
        counts = during(seconds, span)
        windows = [
            during(seconds, range(first, min(first + WINDOW_S, span.stop)))
            for first in range(span.start, max(span.stop - WINDOW_S, span.start) + 1)
        ]
        worst = [max(quantile(it, share) for it in windows) for share in (0.99, 0.999)]
        own = {it.folder.name: quantile(during(it.times[name], span), 0.99) for it in machines}
        if counts:
            print(
                f"  {name} ({counts.total()}): {figures(quantile(counts, it) for it in SHARES)}."
                f" Worst 10 s: {figures(worst)}. Machines' p99: {ranks(own.values())}"
                f" ({max(own, key=own.__getitem__)})"
            )
    if quantile(during(times["lag"], span), 0.99) > MAX_LAG_MS:
        print("  VOID: the generators lagged")


def print_machines(machines: list[Machine], since: float, until: float) -> None:
    """Counts are for each second, and times are in cores."""
    counts: Counter[str] = Counter()
    threads: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0, 0])
    probes: dict[str, list[float]] = defaultdict(list)
    busy, stolen = {}, {}
    for machine in machines:
        samples = [it for it in machine.samples if since < it["at"] - it["secs"] / 2 <= until]
        secs, own = sum(it["secs"] for it in samples), Counter[str]()
        for sample in samples:
            own.update({name: count / secs for name, count in sample["counts"].items()})
            counts.update({name: mib / len(samples) for name, mib in sample["mib"].items()})
            for kind, (*spent, busiest) in sample["threads"].items():
                sums = [a + b / secs / 1000 for a, b in zip(threads[kind], spent, strict=False)]
                threads[kind] = [*sums, max(threads[kind][3], busiest / sample["secs"] / 1000)]
        counts.update(own)
        if samples:
            whole = samples[0]["cpus"] * 1000
            busy[machine.folder.name] = 100 - 100 * (own["idle"] + own["iowait"]) / whole
            stolen[machine.folder.name] = 100 * own["steal"] / whole
        for probe in (it for it in machine.probes if since < it["at"] <= until):
            for name in ("round_trip", "sync", "sum"):
                probes[name] += [us / 1000 for us in probe[name]]
    if not busy:
        return
    states = ["user", "system", "softirq", "steal", "iowait", "idle"]
    cores = ", ".join(f"{name} {counts.pop(name, 0) / 1000:.1f}" for name in states)
    print(f"  {len(busy)} {machines[0].role} machines' cores: {cores}")
    for name, shares in (("not idle", busy), ("stolen", stolen)):
        print(f"    % {name}: {ranks(shares.values())} ({max(shares, key=shares.__getitem__)})")
    print("    " + ", ".join(f"{name} {count:.0f}" for name, count in sorted(counts.items())))
    print("    " + ", ".join(f"{k} {ranks(v, (0.5, 0.99))}" for k, v in probes.items() if v))
    for kind, spent in sorted(threads.items(), key=lambda it: -sum(it[1][:2])):
        if sum(spent[:2]) >= 0.005 * len(busy):
            print(f"    {kind}: {figures(round(it, 2) for it in spent)}")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--seconds", action="store_true", help="also a line for each second")
    args = parser.parse_args()
    times = no_times()
    machines = [load(folder, times) for folder in args.folders]
    roles = {role: [it for it in machines if it.role == role] for role in ROLES}
    reports = [report for machine in machines for report in machine.reports]
    start = next(int(text(path)) for it in args.folders for path in it.glob("start*"))
    print_setup(roles["generator"])
    totals = {
        name: sum(report[name] for report in reports)
        for name in ("online", "devices", "light_devices", "shows", "violations", "unfinished")
    }
    print(f"{len(reports)} parts reported: {totals}")
    print(f"Drain, s: {ranks(report['drain_s'] for report in reports)}")
    print("Times: p50; p90; p99; p99.9; most. Worst 10 s: p99; p99.9. Machines: half; 90%; last.")
    print("Threads: cores in user space; in the kernel; waiting for a CPU; the busiest one's.")
    span = range(0)
    for nth in range(max(len(report["phases"]) for report in reports)):
        phases = [report["phases"][nth] for report in reports if nth < len(report["phases"])]
        span = range(span.stop, span.stop + round(phases[0]["secs"]))
        rates = [sum(it[name] for it in phases) for name in ("saved_per_s", "connects_per_s")]
        live = statistics.median(it["live_deliveries_per_send"] or 0 for it in phases)
        print(
            f"Phase {nth + 1}, {span.start} to {span.stop} s: saves and connects a second"
            f" {figures(rates)}, {live:.1f} live, {sum(it['refused'] for it in phases)} refused"
        )
        print_times(times, [it for it in machines if it.reports], span)
        for group in roles.values():
            print_machines(group, start + span.start, start + span.stop)
    for second in range(span.stop if args.seconds else 0):
        columns = ((name, seconds[second]) for name, seconds in sorted(times.items()))
        spreads = (
            f"{name} ({it.total()}) {figures(quantile(it, share) for share in (0.5, 0.99))}"
            for name, it in columns
            if it
        )
        print(f"{second} s: " + "  ".join(spreads))
    parts = sum(1 for it in args.folders for _ in it.glob("part-*.pid*"))
    return int(len(reports) < parts or totals["violations"] + totals["unfinished"] > 0)


if __name__ == "__main__":
    sys.exit(main())
