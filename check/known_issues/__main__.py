"""Plays each case in a namespace of its own, and prints a line for it."""

import argparse
import os
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check.known_issues.case import Case, KnownIssueError
from check.known_issues.cases import CASES
from check.known_issues.scene import Scene
from check.procedures.isolation import OWN_PROCESSES, cover, isolate
from check.record import now

_PASSED, _FAILED, _BROKE = 0, 10, 2
"""Unlike 1, the code of an expected failure can't come from Python or from `unshare`."""
_LIMIT_S, _TIMED_LIMIT_S = 600, 180


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m check.known_issues")
    add = parser.add_argument
    add("--program", type=Path, default="target/release/lanternpost")
    add("--jobs", type=int, default=5, help="how many cases to play at once")
    add("--control", action="store_true", help="leave each trigger out, so that all should pass")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    add("words", nargs="*", metavar="WORD", help="play the cases whose name holds one of these")
    options = parser.parse_args()
    if not options.program.is_file():
        parser.error(f"{options.program} is missing")
    if unknown := [word for word in options.words if all(word not in it.name for it in CASES)]:
        parser.error(f"no case's name holds {', '.join(unknown)}")
    return options


def _play_inside(options: argparse.Namespace) -> int:
    case = next(case for case in CASES if [case.name] == options.words)
    try:
        isolate()
        cover(str(options.inside))
        case.play(Scene(options.program.resolve(), options.inside, options.control))
    except KnownIssueError as issue:
        print(" ".join(str(issue).split()))
        return _FAILED
    except Exception:
        traceback.print_exc()
        return _BROKE
    return _PASSED


def _play_apart(options: argparse.Namespace, case: Case) -> bool:
    """Whether the run may still succeed."""
    began, limit_s = now(), _TIMED_LIMIT_S if case.depends_on_timing else _LIMIT_S
    with tempfile.TemporaryDirectory(prefix="issue-") as folder:
        argv = [*OWN_PROCESSES, sys.executable, "-m", "check.known_issues", case.name]
        argv += ["--program", options.program, "--inside", folder, *["--control"] * options.control]
        try:
            ran = subprocess.run(argv, capture_output=True, text=True, timeout=limit_s)
            code, said = ran.returncode, (ran.stdout + ran.stderr).strip()
        except subprocess.TimeoutExpired:
            code, said = _BROKE, f"it had not ended after {limit_s} s"
    is_expected = code == (_PASSED if options.control else _FAILED)
    verdict = {_PASSED: "passed", _FAILED: "failed"}.get(code, "broke")
    if is_expected:
        verdict += " as expected"
    elif case.depends_on_timing:
        verdict += ", but depends on timing"
    else:
        verdict = f"UNEXPECTEDLY {verdict}"
    print(f"{case.name} ({now() - began:.0f} s): {verdict}. {said}\n", end="", flush=True)
    return is_expected or case.depends_on_timing


def main() -> int:
    options = _options()
    if options.inside:
        code = _play_inside(options)
        sys.stdout.flush()
        # Threads may still be serving, and the namespace ends all that is left.
        os._exit(code)
    cases = [case for case in CASES if any(word in case.name for word in options.words or [""])]
    with ThreadPoolExecutor(options.jobs) as pool:
        are_fine = list(pool.map(lambda case: _play_apart(options, case), cases))
    return 0 if all(are_fine) else 1


if __name__ == "__main__":
    sys.exit(main())
