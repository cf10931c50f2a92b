"""`python3 -m check`: see README.md beside this file."""

import argparse
import itertools
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

from check.drive.cluster import dev_cluster
from check.drive.faults import Faults
from check.drive.manual import follow_the_manual
from check.drive.mishaps import mishaps_under_churn
from check.drive.outside import watch_from_outside
from check.drive.program import Setting
from check.drive.restore import restore_under_churn
from check.drive.world import GROUP_SIZE, World
from check.judge import report
from check.judge.story import Story
from check.record import Recorder, load, load_marks


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m check", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    local = modes.add_parser("local", help="start a cluster here, and inject faults into it")
    restore = modes.add_parser("restore", help="start a cluster here, back it up and restore it")
    mishaps = modes.add_parser("mishaps", help="start a cluster here, and operate it badly")
    outside = modes.add_parser("outside", help="use a cluster whose faults someone else injects")
    judge = modes.add_parser("judge", help="judge the record of an earlier run")
    outside.add_argument("cluster", type=Path, help="its cluster.json")
    outside.add_argument("--invitations", type=Path, help="a file with one on each line")
    outside.add_argument("--second-dir", type=Path, help="a new folder for half of the homes")
    outside.add_argument("--operator", type=Path, help="its folder: adds a backup and `status`")
    judge.add_argument("dir", type=Path, help="that run's folder")
    for mode in (outside, judge):
        mode.add_argument("--marks", type=Path, help="when the faults were; read after the run")
    for mode in (local, restore, mishaps, outside):
        mode.add_argument("--program", type=Path, default=Path("target/release/lanternpost"))
        mode.add_argument("--dir", type=Path, help="a new folder to keep the record and homes in")
        mode.add_argument("--people", type=int, default=6)
        mode.add_argument("--rate", type=float, default=10, help="sends a second on each device")
        mode.add_argument("--seed", type=int, default=1, help="fixes the choices, not the timing")
    for mode in (local, restore, outside):
        mode.add_argument("--seconds", type=float, default=60, help="how long the load lasts")
    args = parser.parse_args()
    if args.mode != "judge":
        if args.people < GROUP_SIZE:
            parser.error(f"--people must be at least {GROUP_SIZE}")
        if not args.program.is_file():
            parser.error(f"there is no {args.program}: build it, or give --program")
    return args


def drive(args: argparse.Namespace, folder: Path) -> None:
    program = args.program.resolve()
    (folder / "homes").mkdir(parents=True)
    if second := getattr(args, "second_dir", None):
        second.mkdir(parents=True)
    cluster = folder / "dev/cluster.json" if args.mode != "outside" else args.cluster
    with closing(Recorder(folder / "record.jsonl")) as record:
        setting = Setting(program, cluster, folder, record, args.rate, second)
        world = World(setting, args.people, args.seed)
        if args.mode == "outside":
            invitations = args.invitations.read_text().split() if args.invitations else []
            with world.chatting(invitations), world.churning():
                if args.operator:
                    watch_from_outside(setting, args.operator, args.seconds)
                else:
                    time.sleep(args.seconds)
            return
        with dev_cluster(program, folder / "dev", record) as dev:
            if args.mode == "restore":
                restore_under_churn(setting, world, dev, args.seconds)
            elif args.mode == "mishaps":
                mishaps_under_churn(setting, world, dev, args.seed)
            else:
                faults = Faults(dev)
                with world.chatting([]), world.churning():
                    faults.restart_in_turn()
                    faults.inject(args.seconds, args.seed)
            dev.search_disks()
        if args.mode == "local":
            follow_the_manual(setting)


def stop_run(failure: threading.ExceptHookArgs) -> None:
    """A thread that dies leaves a hole in the record, so the run must not pass."""
    threading.__excepthook__(failure)
    os.kill(os.getpid(), signal.SIGTERM)


def main() -> int:
    args = parse()
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="lanternpost-check-"))).resolve()
    if args.mode != "judge":
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        threading.excepthook = stop_run
        drive(args, folder)
    marks = load_marks(args.marks) if getattr(args, "marks", None) else ()
    if report(Story(itertools.chain(load(folder / "record.jsonl"), marks))):
        if not args.dir:
            shutil.rmtree(folder)
        return 0
    print(f"The record, the homes and any node logs are in {folder}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
