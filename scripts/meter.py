#!/usr/bin/env python3
"""Writes down where a Linux machine's time goes, as JSON lines in a folder, for a limited time.

`machine.jsonl` has what the CPUs, network, disks and each kind of thread did since the line before.
`probes.jsonl` has bare round trips to other meters, syncs of 4 KiB, and the time of a fixed sum.
`metrics.jsonl` has those of the Prometheus metrics that changed, added up over the given ports.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import re
import socket
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from multiprocessing import Process
from pathlib import Path
from typing import Any

Table = dict[str, Any]

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TCP_COUNTS = ["OutSegs", "InSegs", "RetransSegs", "ListenOverflows", "TCPTimeouts", "RcvbufErrors"]
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
PROBE_GAP_S = 0.05


def rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine_counts() -> Counter[str]:
    """Times are in ms."""
    ticks = rows("/proc/stat")[0][1:]
    counts = Counter({name: int(it) * TICK_MS for name, it in zip(CPU_STATES, ticks, strict=False)})
    tables = rows("/proc/net/snmp") + rows("/proc/net/netstat")
    for names, values in zip(tables[::2], tables[1::2], strict=True):
        counts.update({k: int(v) for k, v in zip(names, values, strict=True) if k in TCP_COUNTS})
    for name, *values in rows("/proc/net/dev")[2:]:
        for what, place in (("in", 1), ("dropped_in", 3), ("bytes", 8), ("out", 9), ("lost", 11)):
            counts[name + what] = int(values[place])
    for _, _, name, *values in rows("/proc/diskstats"):
        if Path("/sys/block", name, "device").exists():
            counts["disk_read"] += int(values[2]) * 512
            counts["disk_written"] += int(values[6]) * 512
            counts["disk_busy"] += int(values[9])
    return counts


def threads() -> dict[tuple[str, str], list[int]]:
    """By kind and id: ms in user space, in the kernel, and waiting for a CPU."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            program = (process / "comm").read_text().strip().split("/")[0]
            for task in (process / "task").iterdir():
                name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                user, system = (int(it) * TICK_MS for it in rest.split()[11:13])
                waited = int((task / "schedstat").read_text().split()[1]) // 10**6
                kind = f"{program}/{re.sub(r'[- ]?[0-9]+', '', name.split('/')[0])}"
                found[kind, task.name] = [user, system, waited]
    return found


def memory_mib() -> Table:
    info = {name[:-1]: int(kib) >> 10 for name, kib, *_ in rows("/proc/meminfo")}
    return {name: info[name] for name in ("MemAvailable", "AnonPages", "SUnreclaim")}


def watch_machine(args: argparse.Namespace) -> Iterator[Table]:
    counts, tasks, then = machine_counts(), threads(), time.time()
    while True:
        time.sleep(args.every - time.time() % args.every)
        new_counts, new_tasks, now = machine_counts(), threads(), time.time()
        kinds: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
        for task, times in new_tasks.items():
            spent = [new - old for new, old in zip(times, tasks.get(task, [0] * 3), strict=True)]
            if any(spent):
                *sums, busiest = kinds[task[0]]
                sums = [a + b for a, b in zip(sums, spent, strict=True)]
                kinds[task[0]] = [*sums, max(busiest, spent[0] + spent[1])]
        line = {"secs": round(now - then, 3), "counts": new_counts - counts, "threads": kinds}
        yield {**line, "mib": memory_mib(), "cpus": os.cpu_count()}
        counts, tasks, then = new_counts, new_tasks, now


def micros(work: Callable[[], object], clock: Callable[[], float] = time.perf_counter) -> int:
    began = clock()
    work()
    return round((clock() - began) * 1e6)


def probe(args: argparse.Namespace) -> Iterator[Table]:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.settimeout(1)
    peers = [(socket.gethostbyname(host), args.port) for host in args.peers]
    file = args.sync and os.open(args.sync, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    block = bytes(4096)

    def round_trip() -> None:
        mark = random.randbytes(8)
        with contextlib.suppress(OSError):
            link.sendto(mark, random.choice(peers))
            while link.recv(8) != mark:
                pass

    while True:
        until, trips = time.time() + args.every, []
        while time.time() < until:
            time.sleep(PROBE_GAP_S)
            trips += [micros(round_trip)] if peers else []
        yield {
            "round_trip": trips,
            "sync": [micros(lambda: os.write(file, block)) for _ in range(2 if file else 0)],
            "sum": [micros(lambda: hashlib.blake2b(block * 64), time.thread_time)],
        }


def scrape(args: argparse.Namespace) -> Iterator[Table]:
    last: dict[str, float] = {}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        time.sleep(args.every - time.time() % args.every)
        values: dict[str, float] = defaultdict(float)
        with contextlib.suppress(OSError):
            for port in args.metrics:
                with opener.open(f"http://127.0.0.1:{port}/metrics", timeout=2) as answer:
                    for line in answer.read().decode().splitlines():
                        if line and not line.startswith("#"):
                            name, value = line.removeprefix("lanternpost_").rsplit(" ", 1)
                            values[name] += round(float(value), 3)
            yield {name: value for name, value in values.items() if last.get(name, 0) != value}
            last = values


def echo(args: argparse.Namespace) -> None:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind((args.listen, args.port))
    while True:
        link.sendto(*link.recvfrom(8))


def keep(path: Path, lines: Iterator[Table]) -> None:
    with path.open("a") as file:
        for line in lines:
            text = json.dumps({"at": round(time.time(), 2), **line}, separators=(",", ":"))
            print(text, file=file, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("logs", type=Path)
    parser.add_argument("--secs", type=float, default=3600, help="when to stop")
    parser.add_argument("--every", type=float, default=2, metavar="SECS")
    parser.add_argument("--listen", default="127.0.0.1", help="where to answer round trips")
    parser.add_argument("--port", type=int, default=7390)
    parser.add_argument("--peers", nargs="*", default=[], metavar="HOST")
    parser.add_argument("--sync", type=Path, metavar="FILE", help="a file on the disk to time")
    parser.add_argument("--metrics", nargs="*", type=int, default=[], metavar="PORT")
    args = parser.parse_args()
    args.logs.mkdir(parents=True, exist_ok=True)
    Process(target=echo, args=(args,), daemon=True).start()
    for name, lines in (("machine", watch_machine), ("probes", probe), ("metrics", scrape)):
        Process(target=keep, args=(args.logs / f"{name}.jsonl", lines(args)), daemon=True).start()
    time.sleep(args.secs)


if __name__ == "__main__":
    main()
