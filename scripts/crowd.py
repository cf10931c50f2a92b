#!/usr/bin/env python3
"""Starts the parts of a crowd on many machines: nodes, fronts and generators.

1. `prepare` writes a KIT folder. Copy it to every machine, with `lanternpost` and
   `lanternpost-lab` in it.
2. On each machine, start `meter.py`, and then run `node`, `fronts` or `generators`. Each leaves
   its programs running, with their logs and process ids in --logs. `node` also restarts a node.
3. Once the nodes run, `KIT/lanternpost cluster wait --found --operator KIT/operator`.
4. `progress` says how far a machine's generators are. When all wait, write one Unix time into
   the file `start` in each one's --logs, and inject the workload's faults from then on.
5. When the generators have ended, bring all logs together, and give them to `crowd_report.py`.

Keep the machines on a test network: anyone can sign up, and the kit has the cluster's keys.
"""

import argparse
import json
import re
import subprocess
from collections import Counter
from pathlib import Path

FRONT_NAME = "front.lanternpost.invalid"
FIRST_FRONT_PORT = 8000
FIRST_METRICS_PORT = 9000
ZONES = 3
# All of a machine's devices have one address, and two nodes may have to hold what three did.
LIMITS = "[limits]\nconnections = 1000000\nhandshakes_per_address = 8192\n"


def run(*argv: object) -> None:
    subprocess.run([str(word) for word in argv], check=True, stdout=subprocess.DEVNULL)


def launch(logs: Path, name: str, *argv: object) -> None:
    logs.mkdir(parents=True, exist_ok=True)
    with (logs / f"{name}.out").open("a") as out, (logs / f"{name}.log").open("a") as log:
        words = [str(word) for word in argv]
        child = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=out, stderr=log)
    (logs / f"{name}.pid").write_text(f"{child.pid}\n")


def prepare(args: argparse.Namespace) -> None:
    kit, cluster = args.kit, [args.kit / "lanternpost", "cluster"]
    operator = f"--operator={kit / 'operator'}"
    sites = [f"n{nth}={host}/z{nth % ZONES}" for nth, host in enumerate(args.nodes)]
    options = ["--open-signup", "--without-ledger", f"--shards={args.shards}"]
    run(*cluster, "init", operator, *options, *sites)
    run(*cluster, "front", operator, f"https://{FRONT_NAME}")
    request = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1"
    files = ["-keyout", kit / "front-key.pem", "-out", kit / "front.pem"]
    run(*request.split(), "-subj", f"/CN={FRONT_NAME}", *files)
    ports = range(FIRST_FRONT_PORT, FIRST_FRONT_PORT + args.fronts_each)
    fronts = [f"{host}:{port}" for host in args.fronts for port in ports]
    (kit / "network.json").write_text(json.dumps({"fronts": fronts}))


def node(args: argparse.Namespace) -> None:
    program, settings = args.kit / "lanternpost", args.dir / "node.toml"
    if not settings.exists():
        token = args.kit / "operator" / f"n{args.number}.token"
        run(program, "node", "join", "--no-run", token, "--dir", args.dir)
        limits = f"{LIMITS}memory_mib = {args.memory_mib}\n"
        text = settings.read_text().replace("[limits]\n", limits)
        settings.write_text(f"lanes = {args.lanes}\n{text}")
    launch(args.logs, f"node-{args.number}", program, "node", "run", "--dir", args.dir)


def fronts(args: argparse.Namespace) -> None:
    kit = args.kit
    for nth in range(args.count):
        options = {
            "cluster": kit / "operator/cluster.json",
            "key": kit / "operator/front.key",
            "tls-cert": kit / "front.pem",
            "tls-key": kit / "front-key.pem",
            "listen": f"{args.listen}:{FIRST_FRONT_PORT + nth}",
            "metrics": f"127.0.0.1:{FIRST_METRICS_PORT + nth}",
        }
        words = [f"--{name}={value}" for name, value in options.items()]
        launch(args.logs, f"front-{nth}", kit / "lanternpost", "front", *words)


def generators(args: argparse.Namespace) -> None:
    kit = args.kit
    for part in range(args.first, args.first + args.count):
        options = {
            "cluster": kit / "operator/cluster.json",
            "network": kit / "network.json",
            "part": part,
            "start-file": args.logs / "start",
        }
        words = [f"--{name}={value}" for name, value in options.items()]
        lab = [kit / "lanternpost-lab", "run", "--json"]
        launch(args.logs, f"part-{part}", *lab, *words, *args.run)


def progress(args: argparse.Namespace) -> None:
    states: Counter[str] = Counter()
    for log in args.logs.glob("part-*.log"):
        last = (log.read_text().splitlines() or ["making circles"])[-1]
        last = re.sub(r"^\S+Z +(INFO )?|[\d.]+", "", last)
        states["reported" if log.with_suffix(".out").stat().st_size else last[:40]] += 1
    print("; ".join(f"{count} {state}" for state, count in states.items()))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--kit", type=Path, default="kit")
    parser.add_argument("--logs", type=Path, default="logs")
    commands = parser.add_subparsers(required=True)
    sub = {}
    for work in (prepare, node, fronts, generators, progress):
        sub[work] = commands.add_parser(work.__name__)
        sub[work].set_defaults(work=work)
    sub[prepare].add_argument("--nodes", nargs="+", required=True, metavar="HOST[:PORT]")
    sub[prepare].add_argument(
        "--fronts",
        nargs="+",
        required=True,
        metavar="HOST",
        help="with 127.0.0.1, each machine's generators use fronts of that machine",
    )
    sub[prepare].add_argument("--fronts-each", type=int, required=True)
    sub[prepare].add_argument("--shards", type=int, default=256)
    sub[node].add_argument("number", type=int, help="its place in --nodes, from 0")
    sub[node].add_argument("--dir", type=Path, required=True)
    sub[node].add_argument("--lanes", type=int, default=1)
    sub[node].add_argument("--memory-mib", type=int, default=1024)
    sub[fronts].add_argument("count", type=int)
    sub[fronts].add_argument("--listen", default="0.0.0.0", metavar="ADDRESS")
    sub[generators].add_argument("first", type=int, help="the number of this machine's first part")
    sub[generators].add_argument("count", type=int)
    sub[generators].add_argument(
        "run", nargs=argparse.REMAINDER, help="the workload, --parts and more of the lab's options"
    )
    args = parser.parse_args()
    args.work(args)


if __name__ == "__main__":
    main()
