"""A quiet cluster that is founded, grown and shrunk as `docs/deploying.md` says."""

import json
import shutil
import time
from contextlib import ExitStack, suppress
from dataclasses import replace

from check.drive import habits, limits, rewind
from check.drive.account import GaveUpError
from check.drive.bystander import Bystander
from check.drive.nodes import WHOLE_S, Node, free_ports
from check.drive.program import Setting, operate
from check.record import Barred, Line, now

ALERTED_METRICS = (
    *("shards_leaderless", "shards_degraded", "replicas_waiting", "disk_free_bytes"),
    *("refused_total", "core_round_seconds", "log_write_seconds"),
    *("disk_hung", "backup_followed", "backup_stopped_shards", "build_info"),
)


def follow_the_manual(setting: Setting) -> None:
    with ExitStack() as running, suppress(GaveUpError):  # It is in the record.
        site = Site(setting, running)
        site.found()
        site.try_false_credentials()
        site.sign_up()
        for script in habits.SCRIPTS:
            script(site.ann, site.bob)
        rewind.send_behind_a_backlog(site.ann, site.bob)
        limits.try_each(site.ann, site.bob)
        site.replace_a_node()


class Site:
    def __init__(self, setting: Setting, running: ExitStack) -> None:
        self._program, self._record, self._running = setting.program, setting.record, running
        self._folder = setting.folder / "site"
        self._folder.mkdir()
        self._operator, self._stranger = self._folder / "operator", self._folder / "stranger"
        self._ports = {f"n{n}": port for n, port in enumerate(free_ports(4), 1)}
        setting = replace(setting, cluster=self._operator / "cluster.json")
        self.ann, self.bob = Bystander(setting, "ann", 0), Bystander(setting, "bob", 1)

    def found(self) -> None:
        """Founds the cluster, and makes a second operator's folder for the same addresses."""
        founders = [self._named(name) for name in ("n1", "n2", "n3")]
        for operator in (self._operator, self._stranger):
            init = ["init", "--without-ledger", "--shards", "32", *founders]
            operate(self._program, operator, *init).check_returncode()
        first = self._join("n1")
        self.ann.persist("start a node", lambda: first.get("/health/alive")[0] != 0)
        self._record.add(first.probe("no majority"))
        others = [f"127.0.0.1:{self._ports[name]}" for name in ("n2", "n3")]
        self.ann.persist(
            "be told whom a lone founder waits for",
            lambda: all(addr in first.get("/health/ready")[1] for addr in others),
        )
        nodes = [first, self._join("n2"), self._join("n3")]
        self._do("wait", "--within", str(WHOLE_S))
        for node in nodes:
            self._record.add(node.probe("whole"))
        metrics = first.get("/metrics")[1]
        missing = [name for name in ALERTED_METRICS if f"# HELP lanternpost_{name}" not in metrics]
        self.ann.expect("each metric to alert on is there, with its help", missing, [])

    def try_false_credentials(self) -> None:
        """Each folder is the operator's, but for the files that prove it."""
        holders = [
            ("no one", None, "tls.key"),
            ("a stranger", self._stranger, "another cluster"),
            ("a node", self._folder / "n1", "credentials"),
        ]
        for holder, source, cause in holders:
            folder = self._folder / f"as {holder}"
            shutil.copytree(self._operator, folder, ignore=shutil.ignore_patterns("*.key"))
            if source:
                for file in ("tls.crt", "tls.key"):
                    shutil.copy(source / file, folder)
            for args in (["status"], ["drain", "n1"], ["remove", "n1"], ["trust-disk", "n1"]):
                began, ran = now(), operate(self._program, folder, *args)
                attempt = f"`cluster {args[0]}` as {holder}"
                self._record.add(Barred(now(), began, attempt, ran.returncode, ran.stderr, cause))

    def sign_up(self) -> None:
        ann, bob = self.ann, self.bob
        first, second = (line["invitation"] for line in self._do("invite", "--count", "2"))
        foreign = json.loads(operate(self._program, self._stranger, "invite").stdout)["invitation"]
        ann.sign_up(first)
        expired, named, revoked = (
            self._do("invite", *terms)[0]["invitation"]
            for terms in (["--expires", "1s"], ["--name", "dana"], [])
        )
        self._do("invitation", "revoke", revoked)
        time.sleep(1.1)
        codes = {"no": None, "a used": first, "another cluster's": foreign}
        codes |= {"another name's": named, "a revoked": revoked, "an expired": expired}
        for kind, code in codes.items():
            invited = ("--invitation", code) if code else ()
            ran = bob.new_device().run("signup", bob.name, *bob.cluster(), *invited)
            bob.barred(f"signing up with {kind} invitation", ran, "invitation")
        bob.sign_up(second)

    def replace_a_node(self) -> None:
        ann, bob = self.ann, self.bob
        before = ann.say(bob.at)[0]
        self._do("token", self._named("n4"))
        self._join("n4")
        ann.persist("join a node", lambda: self._replicas().get("n4", 0) > 0)
        self._do("remove", "n1", "--within", str(WHOLE_S))
        self._do("wait", "--within", str(WHOLE_S))
        whole = dict.fromkeys(("n2", "n3", "n4"), 32)
        ann.expect("a new node takes the place of a retired one", self._replicas(), whole)
        ids = [before, ann.say(bob.at)[0]]
        got = [line["id"] for line in bob.ask(bob.recover(), "history", ann.at, "--last", "2")]
        bob.expect("history outlasts a change of nodes", got, ids)

    def _replicas(self) -> dict[str, int]:
        nodes = json.loads(operate(self._program, self._operator, "status").stdout)["nodes"]
        held = {n["name"]: len(n["report"]["status"]["shards"]) for n in nodes if n["report"]}
        return {name: count for name, count in held.items() if count}

    def _named(self, name: str) -> str:
        return f"{name}=127.0.0.1:{self._ports[name]}"

    def _join(self, name: str) -> Node:
        node = Node.join(self._program, self._operator, name, self._ports[name])
        node.start()
        self._running.callback(node.forget_boot)
        self._running.callback(node.kill)
        return node

    def _do(self, *args: str) -> list[Line]:
        ran = operate(self._program, self._operator, *args)
        failure = ran.stderr if ran.returncode else ""
        self.ann.expect(f"`cluster {args[0]}` works", (ran.returncode, failure), (0, ""))
        return [json.loads(text) for text in ran.stdout.splitlines()]
