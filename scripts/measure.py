#!/usr/bin/env python3
"""Plays the lab's standard runs on a 32-core machine, and prints a line for each phase.

`compare` builds two commits and one lab, and lets them take turns. `run` plays programs that
are built already. docs/performance.md has the figures, and the lab's README has the workloads.
"""

import argparse
import io
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Table = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
PEAK = "--nodes 6 --real-share 0.01"
CROWD = "--cores-each 1 --real-share 0.001"
BEHIND_FRONTS = "--cores-each 4 --fronts 36 --front-cores 9"
# Clusters of circles, which are made once and serve every run of their rows.
CLUSTERS = {
    "six": ("crowded-gateways", "--nodes 6"),
    "three": ("growing-storms", "--nodes 3"),
    "lean": ("quarter-million", "--nodes 3 --lanes 2"),
}
# Each row's workload, options and cluster.
ROWS = {
    "half-peak": ("peak-on-one-machine", f"{PEAK} --scale 0.5", None),
    "half-peak-calm": ("peak-on-one-machine", f"{PEAK} --scale 0.5 --phases 2", None),
    "peak": ("peak-on-one-machine", PEAK, None),
    "gateways": ("crowded-gateways", CROWD, "six"),
    "death": ("crowded-gateways", f"{CROWD} --phases 3", "six"),
    "restart": ("crowded-restart", CROWD, "six"),
    "fronts": ("crowded-fronts", f"{CROWD} --fronts 6", "six"),
    "old-cursors": ("old-cursors", "--real-share 0.001", "six"),
    "storms": ("growing-storms", "--cores-each 1 --real-share 0", "three"),
    "quarter-million": ("quarter-million", f"{BEHIND_FRONTS} --real-share 0.0005", "lean"),
}
LEGEND = """Times are in ms. Each phase has: the delivery's p50/p99, and the p99/p99.9 of its worst 10 s;
the number of returns, and their p50/p99 until current; the servers' CPU for a send; the cores and GiB of the nodes,
fronts and generators; and the generators' p99 lag."""
LAST_WORDS = 900


def number(value: float | None) -> str:
    if value is None:
        return "inf"
    return f"{value:.1f}" if value < 100 else f"{value:.0f}"


def pair(table: Table, first: str, second: str) -> str:
    return f"{number(table[first])}/{number(table[second])}"


def describe(phase: Table) -> str:
    parts = [
        pair(phase, "p50_ms", "p99_ms"),
        "worst " + pair(phase, "worst_window_p99_ms", "worst_window_p999_ms"),
        f"{phase['until_current']['count']} back in "
        + pair(phase["until_current"], "p50_ms", "p99_ms"),
        number(phase["server_cpu_us_per_message"]) + "us",
        *(
            f"{it['by'][0]} {it['cores']:.2f}c {it['memory_bytes'] / 2**30:.1f}G"
            for it in phase["used"]
        ),
        "lag " + number(phase["generator_lag"]["p99_ms"]),
    ]
    return ", ".join(parts + ([f"refused {phase['refused']}"] if phase["refused"] else []))


def summarise(report: Table) -> list[str]:
    last = report["phases"][-1]
    return [
        *(f" {nth}: {describe(it)}" for nth, it in enumerate(report["phases"], 1)),
        (
            f" {'VOID' if report['void'] else 'valid'}; {report['violations']} violations in"
            f" {report['shows']} shows; {report['unfinished']} unfinished; {report['online']} online;"
            f" {number(last['live_deliveries_per_send'])} live a send;"
            f" setup {report['setup_s']:.0f} s, drain {report['drain_s']:.0f} s"
        ),
    ]


@dataclass
class Setup:
    lab: Path
    program: Path
    clusters: Path

    def command(self, workload: str, options: str) -> list[str]:
        argv = [self.lab.absolute(), "run", "--json", ROOT / f"workloads/{workload}.toml"]
        return [*map(str, argv), "--program", str(self.program), *options.split()]

    def provide(self, cluster: str | None) -> list[str]:
        """Makes that cluster if need be, and returns the options that use it."""
        if not cluster:
            return []
        (workload, size), folder = CLUSTERS[cluster], self.clusters / cluster
        options = [*size.split(), "--dir", str(folder)]
        if not folder.exists():
            argv = self.command(workload, "--phases 0 --generators 4") + options
            subprocess.run(argv, check=True)
        return options


def play(row: str, setup: Setup, extra: str = "") -> bool:
    """Says whether the run kept every promise."""
    workload, options, cluster = ROWS[row]
    argv = setup.command(workload, f"{options} {extra}") + setup.provide(cluster)
    began = time.monotonic()
    setup.clusters.mkdir(exist_ok=True)
    log = setup.clusters / "lab.log"
    with log.open("w") as errors:
        ended = subprocess.run(argv, stdout=subprocess.PIPE, stderr=errors, text=True, check=False)
    print(f"{row}, in {time.monotonic() - began:.0f} s:")
    lines = ended.stdout.splitlines()
    report = json.loads(lines[-1]) if lines else None
    if ended.returncode != 0:
        print((json.dumps(report["violation_kinds"]) if report else log.read_text())[-LAST_WORDS:])
    print(*(summarise(report) if report else [" no report"]), sep="\n", flush=True)
    return ended.returncode == 0


def build(commit: str, packages: list[str], folder: Path) -> Path:
    """Returns a folder with that commit's programs, as plain release builds."""
    source, built = folder / "source", folder / commit.replace("/", "-")
    archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
    shutil.rmtree(source, ignore_errors=True)
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        files.extractall(source, filter="data")
    options = [f"--package={name}" for name in packages]
    subprocess.run(["cargo", "build", "--release", "--locked", *options], cwd=source, check=True)
    built.mkdir(exist_ok=True)
    for name in packages:
        shutil.copy(source / "target/release" / name, built)
    return built


def compare(args: argparse.Namespace, folder: Path) -> bool:
    builds = {it: build(it, ["lanternpost"], folder) for it in (args.old, args.new)}
    lab = build(args.new, ["lanternpost-lab"], folder) / "lanternpost-lab"
    outcomes = []
    for row in args.rows:
        for commit, built in [*builds.items()] * args.repeats:
            print(commit, end=": ")
            outcomes.append(play(row, Setup(lab, built / "lanternpost", built)))
    return all(outcomes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog=LEGEND)
    commands = parser.add_subparsers(dest="command", required=True)
    both = commands.add_parser("compare", help="plays each commit's servers with the new one's lab")
    both.add_argument("old")
    both.add_argument("new")
    both.add_argument("--repeats", type=int, default=3)
    one = commands.add_parser("run", help="plays each row once")
    one.add_argument("--lab", type=Path, default=ROOT / "target/release/lanternpost-lab")
    one.add_argument("--program", type=Path, default=ROOT / "target/release/lanternpost")
    one.add_argument("--clusters", type=Path, help="keeps the rows' clusters here, for later runs")
    one.add_argument("--only-make", action="store_true", help="makes those, and plays nothing")
    one.add_argument("--with", dest="extra", default="", help="further options of the lab")
    for command in (both, one):
        command.add_argument("rows", nargs="+", choices=ROWS)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if args.command == "compare":
            return int(not compare(args, Path(name)))
        setup = Setup(args.lab, args.program, args.clusters or Path(name))
        for row in args.rows:
            setup.provide(ROWS[row][2])
        outcomes = [play(row, setup, args.extra) for row in args.rows if not args.only_make]
        return int(not all(outcomes))


if __name__ == "__main__":
    sys.exit(main())
