#!/usr/bin/env python3
"""Finds a cluster's capacity for the peak's mix, or plays faults at a share of it.

Each node has cores of its own. docs/performance.md has the goals and the method.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Table = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
CONNECTS_PER_SEND = 3100 / 10400
CAPACITY_P99_MS = 100
WARM_UP_S = 15
CALM_S = 15
RECOVERY_S = 30
AFTER_S = 10
# The steps of `all`: a share of capacity, seconds, and the trigger that begins them.
ALL_STEPS = [
    (0.8, 6, "calm"),
    (1.0, 6, "calm"),
    (0.6, 6, "calm"),
    (0.6, 16, "death"),
    (0.6, 30, "zone"),
    (0.6, 12, "slow"),
    (0.8, 10, "return"),
    (0.8, 16, "half-cpu"),
    (0.8, 16, "death"),
    (0.8, 32, "zone"),
    (2.0, 60, "calm"),
]


def triggers(nodes: int) -> dict[str, Table]:
    return {
        "death": {"kind": "kill", "target": "busiest", "for_s": 10},
        "slow": {"kind": "bad_link", "target": "busiest", "ms": 150, "for_s": 10},
        "zone": {"kind": "partition", "target": "zone", "for_s": 20},
        "return": {"kind": "storm", "share": 1.0, "for_s": 1, "over_s": 1},
        "half-cpu": {"kind": "stutter", "count": nodes, "ms": 10, "every_ms": 20, "for_s": 10},
    }


@dataclass
class Timeline:
    """The phases and events of one run."""

    text: list[str] = field(default_factory=list)
    now_s: float = 0

    def add(self, name: str, table: Table) -> None:
        self.text += [f"[[{name}]]", *(f"{key} = {json.dumps(it)}" for key, it in table.items())]

    def phase(self, secs: float, rate: float) -> None:
        self.add(
            "phase", {"secs": secs, "rate": rate, "reconnects_per_s": rate * CONNECTS_PER_SEND}
        )
        self.now_s += secs

    def event(self, event: Table) -> None:
        self.add("event", {"at_s": self.now_s, **event})


def calm_start(rate: float) -> Timeline:
    timeline = Timeline()
    timeline.phase(WARM_UP_S, rate)
    timeline.phase(CALM_S, rate)
    return timeline


def ms(figure: float | None) -> float:
    return math.inf if figure is None else figure


def run_lab(args: argparse.Namespace, timeline: Timeline) -> Table:
    people = (ROOT / "workloads/mix.toml").read_text().split("[[phase]]")[0]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as workload:
        workload.write(people + "\n".join(timeline.text))
        workload.flush()
        command = [args.lab, "run", workload.name, "--json", "--real-share", "0.01"]
        command += ["--nodes", str(args.nodes), "--cores-each", str(args.cores_each)]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    if not output:
        sys.exit("the lab made no report")
    if args.reports:
        with args.reports.open("a") as reports:
            reports.write(output)
    report: Table = json.loads(output)
    start = 0
    for phase in report["phases"]:
        end = start + int(phase["secs"])
        phase["each_p99_ms"], start = report["timeline"]["p99_ms"][start:end], end
    return report


def play(args: argparse.Namespace, timeline: Timeline) -> tuple[list[Table], bool]:
    """Returns the phases that follow the warm-up, and whether the run was valid and clean."""
    report = run_lab(args, timeline)
    calm = report["phases"][1]
    print(
        f"calm at {calm['saved_per_s']:.0f}/s: p99 {ms(calm['p99_ms']):.0f} ms, "
        f"catch-up p99 {ms(calm['catch_up']['p99_ms']):.0f} ms, "
        f"{calm['server_cpu_us_per_message']:.0f} us a send; "
        f"{report['violations']} violations, {report['unfinished']} unfinished, "
        f"lag {report['generator_lag']['p99_ms']:.1f} ms{' VOID' if report['void'] else ''}, "
        f"{report['server_peak_memory_bytes'] >> 20} MiB, drain {report['drain_s']:.0f} s"
    )
    return report["phases"][1:], not (
        report["void"] or report["violations"] or report["unfinished"]
    )


def find_capacity(args: argparse.Namespace) -> bool:
    capacity = 0
    for rate in sorted(args.rates):
        [calm], valid = play(args, calm_start(rate))
        if not valid or ms(calm["p99_ms"]) >= CAPACITY_P99_MS:
            break
        capacity = rate
    print(f"capacity {capacity}")
    return capacity > 0


def play_faults(args: argparse.Namespace) -> bool:
    timeline = calm_start(args.rate)
    for name in args.triggers:
        event = triggers(args.nodes)[name]
        timeline.event(event)
        timeline.phase(event["for_s"] + RECOVERY_S, args.rate)
        timeline.phase(AFTER_S, args.rate)
    phases, valid = play(args, timeline)
    for name, during, after in zip(args.triggers, phases[1::2], phases[2::2], strict=True):
        print(
            f"{name}: worst 10 s {ms(during['worst_window_p99_ms']):.0f} ms, "
            f"{during['refused']} refused, catch-up p99 {ms(during['catch_up']['p99_ms']):.0f} ms; "
            f"{RECOVERY_S} s later p99 {ms(after['p99_ms']):.0f} ms, "
            f"catching up for {during['catching_up_for_s']:.1f} s more"
        )
    return valid


def play_excess(args: argparse.Namespace) -> bool:
    timeline = calm_start(args.capacity)
    timeline.phase(args.secs, 2 * args.capacity)
    (calm, excess), valid = play(args, timeline)
    print(
        f"twice capacity: saved {excess['saved_per_s'] / calm['saved_per_s']:.0%} and "
        f"shown {excess['shows_per_s'] / calm['shows_per_s']:.0%} of capacity, "
        f"{excess['refused']} refused, p50 {ms(excess['p50_ms']):.0f} ms"
    )
    return valid


def play_all(args: argparse.Namespace) -> bool:
    timeline = Timeline()
    timeline.phase(WARM_UP_S, 0.8 * args.capacity)
    for share, secs, name in ALL_STEPS:
        if name != "calm":
            timeline.event(triggers(args.nodes)[name])
        timeline.phase(secs, share * args.capacity)
    phases, valid = play(args, timeline)
    for (share, _, name), it in zip(ALL_STEPS, phases, strict=True):
        print(
            f"{share:.0%} {name}: p50 {ms(it['p50_ms']):.0f}, "
            f"worst 10 s {ms(it['worst_window_p99_ms']):.0f}, saved {it['saved_per_s']:.0f}, "
            f"shown {it['shows_per_s']:.0f}, refused {it['refused']}, "
            f"catch-up {ms(it['catch_up']['p99_ms']):.0f}"
        )
        if name != "calm":
            print("  each second:", *(f"{ms(p99):.0f}" for p99 in it["each_p99_ms"]))
    return valid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default=ROOT / "target/release/lanternpost-lab")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--cores-each", type=int, default=1)
    parser.add_argument("--reports", type=Path, help="appends the lab's JSON reports to this file")
    commands = parser.add_subparsers(required=True)

    capacity = commands.add_parser("capacity", help="the highest of these rates that is served")
    capacity.add_argument("rates", type=int, nargs="+", help="sends a second")
    capacity.set_defaults(run=find_capacity)

    faults = commands.add_parser("faults", help="plays triggers in turn, at one rate")
    faults.add_argument("rate", type=int, help="sends a second")
    faults.add_argument("triggers", nargs="+", choices=triggers(0))
    faults.set_defaults(run=play_faults)

    excess = commands.add_parser("excess", help="offers twice the capacity")
    excess.add_argument("capacity", type=int, help="sends a second")
    excess.add_argument("--secs", type=int, default=60)
    excess.set_defaults(run=play_excess)

    every = commands.add_parser("all", help="plays every load and trigger, with short gaps")
    every.add_argument("capacity", type=int, help="sends a second")
    every.set_defaults(run=play_all)

    args = parser.parse_args()
    sys.exit(0 if args.run(args) else 1)


if __name__ == "__main__":
    main()
