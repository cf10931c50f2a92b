"""Writing and opening the ledger: rules 1 to 12.

`Fence` is one shard's chain in a store with plain PUT, GET and LIST. `Shards` is an account's
shard and a group's shard, over a ledger that behaves as `Fence` shows it to.

Raft is taken as correct. Nothing forces a step, so nodes that are destroyed, or that can't reach
the ledger, are those that take no further step. Nodes that are cut off simply keep stepping.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import NamedTuple

from search import Goal, Model

Facts = tuple[str, ...]

MISSING = "a fact that a device was given is missing"
REWRITTEN = "a change that was dropped comes back"
TWO_ERAS = "two eras both confirm changes"
SAME_COUNT = "two eras have one count"
UNDONE = "a confirmed removal is undone"
LEAK = "a removed or barred device gets a later message"
LATE_FACT = "a removed device's fact takes effect after confirmation"
ORPHAN = "an entry outlives its epoch, key record or group fact"
STUCK = "one honest device can't send without the ledger"
UNBARRED = "the thief can't be barred without the ledger"


Claim = tuple[int, int]  # A count, and a number that no other claimant draws.
MOVE = "the move"


class Put(NamedTuple):
    ledger: int
    kind: str
    claim: Claim
    number: int = 0
    body: Facts = ()


class Run(NamedTuple):
    """A shard's replicas, from one recovery or unvouched start to the next."""

    phase: str
    ledger: int = 0
    claim: Claim = (0, 0)
    applied: Facts = ()
    prepared: Facts = ()
    brings_state: bool = False


class Site(NamedTuple):
    runs: tuple[Run, ...]
    store: frozenset[Put]
    sent: frozenset[Put] = frozenset()
    given: Facts = ()
    latest: Claim = (0, 0)  # The highest that has served.
    changes: int = 0
    is_retired: bool = False


class Fence(Model[Site]):
    def __init__(self, without: str, starts: int, changes: int, moves: bool) -> None:
        self.without, self.starts, self.changes, self.moves = without, starts, changes, moves
        self.start = Site((Run("serving"),), frozenset({Put(0, "base", (0, 0))}))

    def steps(self, s: Site) -> Iterator[tuple[str, Site | str]]:
        for put in sorted(s.sent - s.store):  # At any time, and again if it has been overwritten.
            store = frozenset(it for it in s.store if it[:4] != put[:4]) | {put}
            label = f"{put.kind} {list(put.body)} of claim {put.claim} lands in ledger {put.ledger}"
            yield label, s._replace(store=store)
        if len(s.runs) <= self.starts:
            yield from self.new_runs(s)
        for i, run in enumerate(s.runs):
            act = self.serve if run.phase in ("serving", "written") else self.open
            for label, after, sent in act(s, i, run):
                yield f"run {i} {label}", self.settle(s, i, after, sent)

    def new_runs(self, s: Site) -> Iterator[tuple[str, Site | str]]:
        """A restore, a `trust-disk` and a start from old disks all open the ledger that they know."""
        for ledger in range(1 + self.moves):
            if ledger == 1 or not s.is_retired or self.without == "gone for good":
                run = Run("new", ledger)
                yield f"a recovery begins on ledger {ledger}", s._replace(runs=(*s.runs, run))
        last = s.runs[-1]
        if self.without == "claim at start" and last.phase in ("serving", "written"):
            run = last._replace(phase="serving", prepared=())
            if self.read(s, run.ledger) == run.applied:
                runs = (*s.runs[:-1], Run("stopped"), run)
                yield "all disks go back, and agree with the ledger", s._replace(runs=runs)

    def settle(self, s: Site, i: int, run: Run, put: Put | None) -> Site | str:
        before = s.runs[i]
        if run.phase == "serving" and (run.applied != before.applied or before.phase == "sealed"):
            held = tuple(it for it in run.applied if it != MOVE)
            if run.claim != s.latest and run.claim[0] == s.latest[0]:
                return SAME_COUNT
            if run.claim >= s.latest or before.phase == "sealed":
                if not set(s.given) <= set(held):
                    return MISSING
                if held[: len(s.given)] != s.given:
                    return REWRITTEN
                s = s._replace(given=held, latest=run.claim)
            elif s.given[: len(held)] != held:  # It may still confirm what the new era has taken.
                return TWO_ERAS
        return s._replace(
            runs=(*s.runs[:i], run, *s.runs[i + 1 :]),
            sent=s.sent | {put} if put else s.sent,
            changes=s.changes + (run.prepared not in ((), before.prepared, (MOVE,))),
            is_retired=s.is_retired or run.ledger > before.ledger and MOVE not in run.applied,
        )

    def serve(self, s: Site, i: int, run: Run) -> Iterator[tuple[str, Run, Put | None]]:
        moved = run._replace(phase="new", ledger=1, prepared=(), brings_state=True)
        if run.applied[-1:] == (MOVE,) and run.ledger == 0:
            yield "goes on to the new ledger", moved, None
            return
        is_last = all(it.claim <= run.claim and it.phase != "new" for it in s.runs)
        if self.moves and run.ledger == 0 and (is_last or self.without == "last era"):
            yield "is told that its ledger is gone for good", moved, None
        if not run.prepared:
            news = [f"change {s.changes}"] * (s.changes < self.changes)
            for fact in news + [MOVE] * (self.moves and run.ledger == 0):
                after = run._replace(prepared=(fact,))
                yield f"prepares {fact} and PUTs it", after, self.record(after)
            return
        done = run._replace(phase="serving", applied=run.applied + run.prepared, prepared=())
        if self.without == "commit first" and run.phase == "serving":
            yield "loses its leader, and the uncommitted change", run._replace(prepared=()), None
        if run.phase == "written":
            yield "logs the application", done, None
            yield (
                "loses its leader, and starts over",
                run._replace(phase="serving"),
                self.record(run),
            )
        elif self.without == "write first":
            yield "gives up waiting and applies", done, None
        elif self.record(run) in s.store:
            if self.is_fenced(s, run) and self.without != "list after put":
                yield "sees a later claim", Run("stopped"), None
            else:
                yield "finds that it may apply", run._replace(phase="written"), None

    def open(self, s: Site, i: int, run: Run) -> Iterator[tuple[str, Run, Put | None]]:
        claim = Put(run.ledger, "claim", run.claim)
        base = Put(run.ledger, "base", run.claim, 0, run.applied)
        if run.phase == "new":
            count = 1 + max(it[0] for it in [run.claim, *self.claims(s, run)])
            after = run._replace(phase="claimed", claim=(count, i))
            yield f"PUTs claim {after.claim}", after, claim._replace(claim=after.claim)
        elif run.phase == "claimed" and (claim in s.store or self.without == "claim first"):
            is_tied = any(it[0] >= run.claim[0] and it != run.claim for it in self.claims(s, run))
            is_lost = is_tied and self.without != "ties lose"
            yield "lists the claims", Run("stopped") if is_lost else run._replace(phase="won"), None
        elif run.phase == "won":
            found = self.read(s, run.ledger)
            if found is not None or run.brings_state:
                facts = run.applied if found is None else found
                after = run._replace(phase="sealed", applied=facts, brings_state=False)
                yield f"reads {list(facts)} and PUTs its base", after, base._replace(body=facts)
        elif run.phase == "sealed" and base in s.store:
            if self.is_fenced(s, run) and self.without != "list after base":
                yield "sees a later claim", Run("stopped"), None
            elif run.ledger == 0 and MOVE in run.applied:
                yield (
                    "follows the move",
                    run._replace(phase="new", ledger=1, brings_state=True),
                    None,
                )
            else:
                yield "serves", run._replace(phase="serving"), None

    def record(self, run: Run) -> Put:
        claim = (0, 0) if self.without == "claim in names" else run.claim
        return Put(run.ledger, "record", claim, len(run.applied), run.prepared)

    def claims(self, s: Site, run: Run) -> list[Claim]:
        return [it.claim for it in s.store if it.kind == "claim" and it.ledger == run.ledger]

    def is_fenced(self, s: Site, run: Run) -> bool:
        return any(count > run.claim[0] for count, _ in self.claims(s, run))

    def read(self, s: Site, ledger: int) -> Facts | None:
        """The latest base, and the unbroken chain of records that follows it."""
        objects = sorted(it for it in s.store if it.ledger == ledger)
        bases = [it for it in objects if it.kind == "base"]
        if not bases:
            return None
        if self.without == "base decides":
            return tuple(it.body[0] for it in objects if it.kind == "record")
        run = Run("reading", ledger, bases[-1].claim, bases[-1].body)
        while found := [it for it in objects if it[:4] == self.record(run)[:4]]:
            run = run._replace(applied=run.applied + found[0].body)
        return run.applied


class DeviceSet(NamedTuple):
    rank: tuple[int, int] = (0, 0)  # The count of the shard's claim, and its own index.
    facts: Facts = ()  # "link" adds the thief's accomplice. "remove" puts both out.
    bars: Facts = ()


class Account(NamedTuple):
    devices: DeviceSet = DeviceSet()
    prepared: Facts = ()
    is_registered: bool = False
    is_told: bool = False


Key = tuple[Facts, bool]  # The account's epoch, and whether the newcomer is seated.


class Group(NamedTuple):
    facts: Facts = ()  # "add" is the stolen device's addition of a newcomer. "end" is its chain end.
    prepared: Facts = ()
    held: DeviceSet | None = None
    is_fresh: bool = False
    key: Key | None = None  # The latest key record.
    has_message: bool = False  # Under that key. To save states, only those before any loss count.


class World(NamedTuple):
    account: Account = Account()
    group: Group = Group()
    old_account: Account | None = None  # What a backup or an old disk holds.
    old_group: Group | None = None
    ledger: Facts = ()
    said: str = ""  # What the owner has been told: "barred" or "confirmed".
    losses: int = 0


def thieves(facts: Facts) -> Facts:
    return () if "remove" in facts else ("thief", "accomplice")[: 1 + ("link" in facts)]


class Shards(Model[World]):
    def __init__(self, without: str, losses: int) -> None:
        self.without, self.losses, self.start = without, losses, World()
        self.goals = (
            # A removal that was never finished can stop a group with no loss at all.
            Goal(STUCK, ("nodes", "member"), self.is_settled, lambda w: bool(self.usable_key(w))),
            Goal(UNBARRED, ("nodes", "owner"), lambda w: True, lambda w: bool(w.said)),
        )

    def is_settled(self, w: World) -> bool:
        return w.said == "confirmed" or "remove" not in w.account.devices.facts

    def usable_key(self, w: World) -> Key | None:
        g = w.group
        if not (g.held and g.is_fresh):
            return None
        if self.without == "bars keep keys" and g.held.bars and thieves(g.held.facts):
            return None
        return g.key if g.key == (g.held.facts, "add" in g.facts) else None

    def steps(self, w: World) -> Iterator[tuple[str, World | str]]:
        yield from self.people(w)
        yield from self.nodes(w)
        if w.losses < self.losses:
            if not w.old_account:
                copy = w.account._replace(is_told=False)
                yield "the account's shard is copied", w._replace(old_account=copy)
            if not w.old_group:
                yield "the group's shard is copied", w._replace(old_group=w.group)
            for hit in (("account",), ("group",), ("account", "group")):
                for how in ("recovery", "silent rollback"):
                    if after := self.lose(w, hit, how == "recovery"):
                        yield f"{how} of {' and '.join(hit)}", after

    def people(self, w: World) -> Iterator[tuple[str, World | str]]:
        a, g, d = w.account, w.group, w.account.devices
        free = set(thieves(d.facts))
        if free and not d.bars and not a.prepared and "link" not in d.facts:
            yield "thief links an accomplice", w._replace(account=a._replace(prepared=("link",)))
        if free and not d.bars and not (self.without == "bars skip the queue" and a.prepared):
            bars = thieves(d.facts + a.prepared * (self.without != "bars cover links"))
            gap = 1 if w.losses else 3  # A shard's index also counts other accounts' commands.
            barred = DeviceSet((d.rank[0], d.rank[1] + gap), d.facts, bars)
            yield "owner bars the thief", w._replace(account=Account(barred, *a[1:3]))
        if free and d.bars and not a.prepared:
            yield (
                "owner's removal is prepared",
                w._replace(account=a._replace(prepared=("remove",))),
            )
        if not (g.held and g.is_fresh):
            return
        is_out = "remove" in g.held.facts
        if not (is_out or g.held.bars or g.prepared or g.facts):
            yield "thief adds a newcomer", w._replace(group=g._replace(prepared=("add",)))
        if is_out and g.facts == ("add",) and not g.prepared:
            ended = g._replace(prepared=("end",))
            if self.without == "chain ends":
                ended = g._replace(facts=("add", "end"))
            yield "owner writes the chain end", w._replace(group=ended)
        if not (
            is_out and g.facts == ("add",) and not (g.key and g.key[1])
        ):  # An unfinished removal stops it.
            keyed = g._replace(key=(g.held.facts, "add" in g.facts), has_message=False)
            if keyed.key != g.key:
                yield "member writes a key record", w._replace(group=keyed)
        if key := self.usable_key(w):
            can_open = w.said == "confirmed" and "remove" not in key[0]
            can_fetch = w.said == "barred" and not free <= set(g.held.bars)
            sent = w._replace(group=g._replace(has_message=not w.losses))
            yield "member sends", LEAK if can_open or can_fetch else sent

    def nodes(self, w: World) -> Iterator[tuple[str, World | str]]:
        a, g, d = w.account, w.group, w.account.devices
        told = g if g.held and g.held.rank >= d.rank else g._replace(held=d)
        if not g.is_fresh:
            account, group = a._replace(is_registered=True), told._replace(is_fresh=True)
            yield "nodes register the group's shard", w._replace(account=account, group=group)
        if a.is_registered and not a.is_told:
            account = a._replace(is_told=True)
            yield "nodes tell the group's shard", w._replace(account=account, group=told)
        elif not w.said and (d.bars or "remove" in d.facts):
            yield "nodes report the bar", w._replace(said="barred")
        elif "remove" in d.facts:
            is_open = g.facts == ("add",) or bool(g.prepared) and self.without != "drain"
            if not (a.is_registered and is_open):
                yield "nodes confirm the removal", w._replace(said="confirmed")
        for fact in a.prepared + g.prepared:
            if fact not in w.ledger:
                yield f"ledger takes {fact}", w._replace(ledger=tuple(sorted((*w.ledger, fact))))
                if self.without != "write first":
                    continue
            if fact in a.prepared:
                devices = DeviceSet((d.rank[0], d.rank[1] + 1), (*d.facts, fact), d.bars)
                after = w._replace(account=Account(devices, (), a.is_registered))
            else:
                after = w._replace(group=g._replace(facts=(*g.facts, fact), prepared=()))
            is_late = fact == "add" and w.said == "confirmed"
            yield f"nodes apply {fact}", LATE_FACT if is_late else after

    def lose(self, w: World, hit: Facts, is_announced: bool) -> World | str | None:
        """The shards go back to their copies. `None` if they notice, and wait for a recovery."""
        a, g, said, losses = w.account, w.group, w.said, w.losses + 1

        def obeys(rule: str) -> bool:
            return is_announced or self.without != rule

        if "account" in hit:
            if not w.old_account:
                return None
            a, facts = w.old_account, tuple(it for it in w.ledger if it in ("link", "remove"))
            if not is_announced and not set(facts) <= set(a.devices.facts + a.prepared):
                return None
            rank = (losses, 0) if obeys("index jumps") else a.devices.rank
            devices = DeviceSet(rank, facts, a.devices.bars)
            a = Account(devices, (), a.is_registered or obeys("tell all shards"))
            said = "" if said == "barred" else said  # A bar that the ledger lacks may be lost.
        if "group" in hit:
            if not w.old_group:
                return None
            g, facts = w.old_group, tuple(it for it in w.ledger if it in ("add", "end"))
            if not is_announced and not set(facts) <= set(g.facts + g.prepared):
                return None
            g = g._replace(facts=facts, prepared=(), is_fresh=g.is_fresh and not obeys("refresh"))
            if self.without == "no gaps":
                g = g._replace(key=None)
        known = set(a.devices.facts + g.facts)
        if said == "confirmed" and "remove" not in known:
            return UNDONE
        if not {*g.key[0], *["add"] * g.key[1]} <= known if g.key else g.has_message:
            return ORPHAN
        if not {*w.account.devices.facts, *w.group.facts} - {"end"} <= known:
            return MISSING
        return World(a, g._replace(has_message=False), None, None, w.ledger, said, losses)


# The number of a rule in README.md, the part of it that is taken out, and the check that must fail.
FENCE_RULES = [
    (1, "write first", MISSING),
    (1, "commit first", MISSING),
    (2, "claim in names", MISSING),
    (3, "list after put", TWO_ERAS),
    (7, "claim first", TWO_ERAS),
    (7, "ties lose", SAME_COUNT),
    (7, "base decides", REWRITTEN),
    (7, "list after base", MISSING),
    (8, "claim at start", MISSING),
]
MOVE_RULES = [(12, "gone for good", MISSING), (12, "last era", TWO_ERAS)]
SHARD_RULES = [
    (1, "write first", UNDONE),
    (1, "write first", ORPHAN),
    (9, "no gaps", ORPHAN),
    (5, "bars skip the queue", UNBARRED),
    (5, "bars cover links", LEAK),
    (5, "bars keep keys", STUCK),
    (4, "chain ends", STUCK),
    (6, "drain", LATE_FACT),
    (10, "refresh", LEAK),
    (10, "tell all shards", LEAK),
    (10, "index jumps", LEAK),
]
