"""Deleting from a bucket, and dropping history from the disks: rule 14.

`Trimming` is one shard's backup. `Dropping` is one stretch of its history. A DELETE that has been
sent may land at any later time, and again after the object has been stored anew.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import NamedTuple

from search import Model

BROKEN = "the latest head leads to a deleted object"
ROBBED = "a reader's cut leads to a deleted object"
LOST = "one store's loss takes confirmed history"
LONE = "history leaves the disks for one store that is not durable"


class Base(NamedTuple):
    """It stands for a copy's rows, and for the packs that lead on from it."""

    lead: int
    until: int


class Head(NamedTuple):
    lead: int
    commands: int
    base: Base


class Leader(NamedTuple):
    phase: str = "elected"
    head: Head | None = None
    packing: Head | None = None  # What ends a pack that is on its way.


class Bucket(NamedTuple):
    leaders: tuple[Leader, ...]
    bases: frozenset[Base]
    pointers: frozenset[Head]
    packs: frozenset[Head] = frozenset()
    announced: int = 1
    floor: Head | None = None
    is_fenced: bool = False  # The floor has been checked against leaders and readers.
    deleting: frozenset[Base] = frozenset()
    reader: str = "idle"
    cut: Base | None = None


class Trimming(Model[Bucket]):
    """A lead stands for a claim and a term, so a later one is also a restored cluster or a start
    from old disks. Every leader keeps stepping once it is deposed, and any node may trim."""

    def __init__(self, without: str, leads: int, commands: int) -> None:
        self.without, self.leads, self.commands = without, leads, commands
        head = Head(1, 0, Base(1, 0))
        self.start = Bucket((Leader("writing", head),), frozenset({head.base}), frozenset({head}))

    def name(self, base: Base) -> Base:
        """By content alone, a later copy may have the name of an earlier one."""
        return Base(1, base.until % 2) if self.without == "names are not reused" else base

    def latest(self, b: Bucket) -> Head:
        pointer = max(b.pointers)
        head = max([pointer, *(it for it in b.packs if it.lead == pointer.lead)])
        if self.without != "the later base counts" and pointer.base.until > head.base.until:
            return head._replace(base=pointer.base)
        return head

    def steps(self, b: Bucket) -> Iterator[tuple[str, Bucket | str]]:
        for label, after in (*self.lead(b), *self.trim(b), *self.read(b)):
            if self.name(self.latest(after).base) not in after.bases:
                yield label, BROKEN
            elif after.cut and self.name(after.cut) not in after.bases:
                yield label, ROBBED
            else:
                yield label, after

    def lead(self, b: Bucket) -> Iterator[tuple[str, Bucket]]:
        if len(b.leaders) < self.leads:
            yield "a further leader begins", b._replace(leaders=(*b.leaders, Leader()))
        for lead, leader in enumerate(b.leaders, 1):
            for label, now, after in self.write(b, lead, leader):
                leaders = (*b.leaders[: lead - 1], now, *b.leaders[lead:])
                yield f"leader {lead} {label}", after._replace(leaders=leaders)

    def write(self, b: Bucket, lead: int, it: Leader) -> Iterator[tuple[str, Leader, Bucket]]:
        if it.phase == "elected":
            announced = b.announced if self.without == "leaders announce" else lead
            after = b._replace(announced=max(announced, b.announced))
            yield "announces itself", Leader("announced"), after
        elif not it.head:
            if (head := self.latest(b)).lead < lead:
                yield "reads the head", Leader("pointing", head._replace(lead=lead)), b
        elif it.phase == "pointing":
            after = b._replace(pointers=b.pointers | {it.head})
            yield "PUTs a pointer", it._replace(phase="writing"), after
        else:
            head = it.head
            if head.commands < self.commands and not it.packing:
                packing = head._replace(commands=head.commands + 1)
                yield "sends a pack", it._replace(packing=packing), b
            if head.commands > head.base.until:
                base = Base(lead, head.commands)
                now = it._replace(phase="pointing", head=head._replace(base=base))
                yield f"PUTs {base}", now, b._replace(bases=b.bases | {self.name(base)})
        if it.head and it.packing:
            now = it._replace(head=it.head._replace(commands=it.packing.commands), packing=None)
            yield "has its pack land", now, b._replace(packs=b.packs | {it.packing})

    def trim(self, b: Bucket) -> Iterator[tuple[str, Bucket]]:
        for name in sorted(b.deleting & b.bases):
            yield f"a DELETE of {name} lands", b._replace(bases=b.bases - {name})
        heads = [max(b.pointers)]
        if self.without == "the pointer is stored":
            heads += [it.head for it in b.leaders if it.head]
        for head in heads:
            yield f"a trim takes {head} for its floor", b._replace(floor=head, is_fenced=False)
        if not b.floor:
            return
        if not b.is_fenced:
            is_held = b.reader != "idle" and self.without != "readers hold"
            if b.announced <= b.floor.lead and not is_held:
                yield "the trim sees no later leader and no hold", b._replace(is_fenced=True)
            return
        bound, kept = Base(b.floor.lead, b.floor.base.until), self.name(b.floor.base)
        for name in sorted(b.bases - b.deleting - {kept}):
            if name < bound or self.without == "only behind the floor":
                yield f"the trim sends a DELETE of {name}", b._replace(deleting=b.deleting | {name})

    def read(self, b: Bucket) -> Iterator[tuple[str, Bucket]]:
        if b.reader == "idle":
            yield "a reader PUTs its hold", b._replace(reader="holding")
        elif not b.cut:
            yield "the reader finds its cut", b._replace(cut=self.latest(b).base)
        else:
            yield "the reader ends", b._replace(reader="idle", cut=None)


class Shard(NamedTuple):
    segment: int | None = None  # The name of its object.
    has_waited: bool = False
    is_copied: bool = False
    is_read_back: bool = False
    is_dropped: bool = False


class Stores(NamedTuple):
    shard: Shard = Shard()
    backed_up: Shard | None = None  # What a restore or an old disk brings back.
    unsynced: frozenset[int] = frozenset()
    synced: frozenset[int] = frozenset()
    other: frozenset[int] = frozenset()  # The backup in another store.
    uploads: int = 0
    abandoned: frozenset[int] = frozenset()
    deleting: frozenset[int] = frozenset()
    losses: int = 0


class Dropping(Model[Stores]):
    """The bucket syncs within the wait, and until then a power cut takes the object. Beyond that,
    one store may be lost, which is not the bucket if the operator has declared that durable."""

    def __init__(self, without: str, is_durable: bool) -> None:
        self.without, self.is_durable, self.start = without, is_durable, Stores()

    def steps(self, s: Stores) -> Iterator[tuple[str, Stores | str]]:
        for label, after in (*self.shard(s), *self.faults(s)):
            it, bucket = after.shard, after.synced | after.unsynced
            is_drop = it.is_dropped and not s.shard.is_dropped
            if it.is_dropped and it.segment not in bucket | after.other:
                yield label, LOST
            elif is_drop and not self.is_durable and it.segment not in after.other:
                yield label, LONE
            else:
                yield label, after

    def shard(self, s: Stores) -> Iterator[tuple[str, Stores]]:
        it, name = s.shard, s.shard.segment
        if name is None:
            if s.uploads < 2:
                unsynced, shard = s.unsynced | {s.uploads}, Shard(s.uploads)
                after = s._replace(shard=shard, unsynced=unsynced, uploads=s.uploads + 1)
                yield "the leader stores a segment", after
            return
        if it.is_dropped:
            return
        is_there = name in s.synced | s.unsynced
        synced = s._replace(synced=s.synced | s.unsynced, unsynced=frozenset())
        yield "the wait ends", synced._replace(shard=it._replace(has_waited=True))
        if is_there and not self.is_durable:
            copied = it._replace(is_copied=True)
            yield "a backup copies it", s._replace(shard=copied, other=s.other | {name})
        if is_there and (it.has_waited or self.without in ("wait", "read back after the wait")):
            yield "the leader reads it back", s._replace(shard=it._replace(is_read_back=True))
        yield "the leader abandons it", s._replace(shard=Shard(), abandoned=s.abandoned | {name})
        is_copied = it.is_copied and (name in s.other or self.without == "the backup still runs")
        if (
            (it.has_waited or self.without == "wait")
            and (it.is_read_back or self.without == "read back")
            and (is_copied or self.is_durable or self.without == "copied")
        ):
            yield "the shard drops it", s._replace(shard=it._replace(is_dropped=True))

    def faults(self, s: Stores) -> Iterator[tuple[str, Stores]]:
        none = frozenset[int]()
        yield "the bucket's power is cut", s._replace(unsynced=none)
        if not s.losses:
            yield "the other store is lost", s._replace(other=none, losses=1)
            if not self.is_durable:
                yield "the bucket is lost", s._replace(synced=none, unsynced=none, losses=1)
        if s.backed_up is None:
            copy = s.shard._replace(is_read_back=False)
            yield "the shard is backed up", s._replace(backed_up=copy)
        elif not s.backed_up.is_dropped:
            yield "the shard is restored", s._replace(shard=s.backed_up, backed_up=None)
        if self.without == "abandoned objects stay":
            yield "DELETEs of what is abandoned are sent", s._replace(deleting=s.abandoned)
        gone = s._replace(synced=s.synced - s.deleting, unsynced=s.unsynced - s.deleting)
        yield "the DELETEs land", gone


# As in `ledger.py`.
TRIMMING_RULES = [
    (14, "the pointer is stored", BROKEN),
    (14, "leaders announce", BROKEN),
    (14, "only behind the floor", BROKEN),
    (14, "names are not reused", BROKEN),
    (14, "the later base counts", BROKEN),
    (14, "readers hold", ROBBED),
]
DURABLE_RULES = [
    (14, "wait", LOST),
    (14, "read back", LOST),
    (14, "read back after the wait", LOST),
    (14, "abandoned objects stay", LOST),
]
COPIED_RULES = [(14, "copied", LOST), (14, "the backup still runs", LONE)]
