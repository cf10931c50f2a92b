"""Puts load and faults on a throwaway cluster, records it all, and judges the record.

Exits 0 if every promise that was exercised held, 1 if one is broken, 2 if it could not judge.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from check.soak import judge, plants
from check.soak.drive import buckets, play, takeovers
from check.soak.drive.world import Plan
from check.soak.judge import calls
from check.soak.judge.model import Model
from check.soak.judge.verdicts import TITLES

ALL = [*play.SCHEDULED, *play.THROUGHOUT]
MAIN_PROMISES = [f"P{number}" for number in range(1, 13)]
SETS = {
    "all": ALL,
    "churn": play.THROUGHOUT,
    "staged": ["crossed_admins", "removed_member", "kill_front", "rollback_beside_follower"],
    "bucket": list(buckets.STORIES),
    "idle": list(takeovers.STORIES),
}
NEED_NO_LOAD = {*SETS["staged"], *SETS["bucket"], *SETS["idle"], "revoke_operator"}


def fault_names(text: str) -> list[str]:
    chosen: set[str] = set()
    for word in text.split(","):
        name = word.removeprefix("no-")
        if name not in SETS and name not in ALL:
            raise argparse.ArgumentTypeError(f"{name} is none of {', '.join([*SETS, *ALL])}")
        names = set(SETS.get(name, [name]))
        chosen = chosen | names if name == word else chosen - names
    return sorted(chosen if chosen <= NEED_NO_LOAD else chosen | {"load"})


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m check.soak", description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, default=Path("target/release/lanternpost"))
    add("--upgrade-from", type=Path, metavar="PROGRAM", help="begin with this program of 0.3.0")
    add("--seed", type=int, default=1, help="fixes the choices, not the timing")
    add("--nodes", type=int, default=3)
    add("--replicas", type=int, default=3)
    add("--fronts", type=int, default=1, help="several run behind a balancer")
    stored = "keep the ledger, the backup and old history in a bucket of this server"
    add("--minio", type=Path, metavar="PROGRAM", help=stored)
    setting = "a setting for every node, such as lanes=3 or limits.connections=900"
    add("--set", action="append", default=[], metavar="NAME=VALUE", help=setting)
    add("--seconds", type=float, default=0, help="repeat faults for at least so long")
    names = f"names or sets ({', '.join(SETS)}); no-NAME leaves one out, as in all,no-twin"
    add("--faults", type=fault_names, default="all", help=names)
    add("--dir", type=Path, help="a new folder to keep the record, homes and logs in")
    add("--judge", type=Path, metavar="DIR", help="only judge the record of an earlier run")
    planted = "also show that these judgements, or all, can fail"
    add("--plant", nargs="*", choices=TITLES, metavar="PROMISE", help=planted)
    add("--examples", type=int, default=3, help="how many to print of each broken promise")
    args = parser.parse_args()
    for program in filter(
        None, () if args.judge else (args.program, args.upgrade_from, args.minio)
    ):
        if not program.is_file():
            parser.error(f"there is no {program}")
    return args


def conclude(folder: Path, args: argparse.Namespace) -> int:
    recorded = calls.load(folder / "record.jsonl")
    model = Model(recorded)
    verdicts = judge.judge(model)
    judge.report(model, verdicts, args.examples)
    obstacles = judge.obstacles(recorded)
    if args.plant is not None and (missed := plants.prove(model, verdicts, args.plant)):
        obstacles.append(f"no planted fault was caught for {', '.join(missed)}")
    missing = [name for name in MAIN_PROMISES if not verdicts.cases[name]]
    if missing and not args.judge and set(ALL) <= set(args.faults):
        obstacles.append(f"a run with every fault never exercised {', '.join(missing)}")
    for obstacle in obstacles:
        print(f"not judged: {obstacle}")
    return 1 if any(verdicts.evidence.values()) else 2 if obstacles else 0


def main() -> int:
    args = parse()
    if args.judge:
        return conclude(args.judge, args)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="lanternpost-soak-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    programs = args.program.resolve(), args.upgrade_from and args.upgrade_from.resolve()
    course = args.seed, args.nodes, args.replicas, args.seconds, args.faults
    extras = args.fronts, args.minio and args.minio.resolve(), args.set
    play.play(folder, Plan(*programs, *course, *extras))
    if code := conclude(folder, args):
        print(f"The record, the homes and the nodes' logs are in {folder}")
    elif not args.dir:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:  # Python's own exit code, 1, would read as a broken promise.
        traceback.print_exc()
        sys.exit(2)
