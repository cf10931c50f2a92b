"""Plays each seed in a namespace of its own, and prints the steps of those that fail."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check.procedures.hindrances import KINDS
from check.procedures.isolation import OWN_PROCESSES
from check.procedures.play import Plan, play
from check.procedures.steps import GROUPS, STEPS
from check.procedures.verdicts import BrokenError
from check.record import now

HELD, BROKEN, NOT_JUDGED = 0, 1, 2
_BROKEN_INSIDE = 10
"""Unlike 1, this can't come from Python or from `unshare`."""


def _seeds(text: str) -> range:
    first, _, last = text.partition("..")
    return range(int(first), int(last or first) + 1)


def _names(text: str) -> list[str]:
    groups = {name: [step.__name__ for step in steps] for name, steps in GROUPS.items()}
    names = [name for word in text.split(",") if word for name in groups.get(word, [word])]
    if unknown := {*names} - {*STEPS, *KINDS}:
        raise argparse.ArgumentTypeError(f"{', '.join(unknown)}: no such step or hindrance")
    return names


def _program(text: str) -> Path:
    return Path(text).resolve(strict=True)


def _options() -> argparse.Namespace:
    kinds = [f"{name}: {', '.join(it.__name__ for it in steps)}" for name, steps in GROUPS.items()]
    parser = argparse.ArgumentParser(
        "python3 -m check.procedures",
        epilog="\n".join([*kinds, f"hindrances: {', '.join(KINDS)}"]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--program", type=_program, default="target/release/lanternpost")
    add("--seed", "--seeds", dest="seeds", type=_seeds, default="1", metavar="N or A..B")
    add("--count", type=int, default=8, help="the number of steps in a seed")
    add("--steps", type=_names, default=[], help="play only these steps or groups of steps")
    add("--without", type=_names, default=[], help="leave out these steps, groups or hindrances")
    add(
        "--careful",
        action="store_true",
        help="avoid three bugs of 0.6.0 that hide all others",
    )
    add("--minio", type=_program, metavar="PROGRAM", help="keep the buckets in a real MinIO")
    add("--garage", type=_program, metavar="PROGRAM", help="keep the buckets in a real Garage")
    add("--jobs", type=int, default=1, help="how many seeds to play at once")
    add("--dir", type=Path, help="keep each seed's steps here, and the files of those that fail")
    add("--verbose", action="store_true", help="print the steps of seeds that hold, too")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def _play_inside(options: argparse.Namespace) -> int:
    steps = [name for name in options.steps or STEPS if name not in options.without]
    hindrances = [kind for kind in KINDS if kind not in options.without]
    choices = options.seeds[0], options.count, steps, hindrances, options.careful
    try:
        play(Plan(options.program, *choices, options.minio, options.garage), options.inside)
    except BrokenError as broken:
        words = " ".join([str(broken), *getattr(broken, "__notes__", [])])
        print(" ".join(words.replace(f"{options.inside}/", "").split()))
        return _BROKEN_INSIDE
    except Exception:
        traceback.print_exc()
        return NOT_JUDGED
    return HELD


def _play_apart(options: argparse.Namespace, seed: int) -> int:
    folder = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=options.dir)).resolve()
    own = ["--seed", str(seed), "--inside", str(folder)]
    argv = [*OWN_PROCESSES, sys.executable, "-m", "check.procedures", *sys.argv[1:], *own]
    began = now()
    ran = subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    code = {HELD: HELD, _BROKEN_INSIDE: BROKEN}.get(ran.returncode, NOT_JUDGED)
    verdict = ["held", "BROKEN", "NOT JUDGED"][code]
    steps = ran.stdout if code or options.verbose else ""
    print(f"seed {seed}: {verdict} after {now() - began:.0f} s\n{steps}", end="", flush=True)
    if options.dir:
        (options.dir / f"seed-{seed}.txt").write_text(f"{ran.stdout}{verdict}\n")
    if not code or not options.dir:
        shutil.rmtree(folder)
    return code


def main() -> int:
    options = _options()
    if options.inside:
        code = _play_inside(options)
        sys.stdout.flush()
        # Threads may still be serving, and the namespace ends all that is left.
        os._exit(code)
    if options.dir:
        options.dir.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        codes = list(pool.map(lambda seed: _play_apart(options, seed), options.seeds))
    failed = [seed for seed, code in zip(options.seeds, codes, strict=True) if code]
    print(f"{len(codes) - len(failed)} of {len(codes)} seeds held. These did not: {failed}")
    return BROKEN if BROKEN in codes else max(codes)


if __name__ == "__main__":
    sys.exit(main())
