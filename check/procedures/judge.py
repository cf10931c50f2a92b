"""What must hold after each step, and in the middle of one."""

import json
import shutil
from concurrent.futures import wait

from check.procedures import keys
from check.procedures.backups import Backup
from check.procedures.isolation import apart
from check.procedures.program import Result
from check.procedures.trial import Trial
from check.procedures.verdicts import BrokenError
from check.procedures.waiting import until
from check.procedures.witnesses import Witnesses
from check.procedures.world import FOUNDERS, Operator, World, part
from check.record import Line, now

_LAG_S = 2.0
"""A backup that keeps up lacks at most this much."""
_TRIALS = 2
"""At most so many backups are restored after one step. The others are only verified."""


def brief(status: Result) -> str:
    rest = {name: value for name, value in status.last.items() if value and name != "nodes"}
    return f"`status` {status}: {json.dumps(rest)}"


def _note_promises(world: World, status: Result, asked: float) -> dict[Backup, float]:
    """Gives each backup that `status` vouches for, with the time up to which it has all."""
    reaches: dict[Backup, float] = {}
    bucket, followers = part(status.last, "bucket_backup"), part(status.last, "backup")
    in_bucket = world.backup_at(bucket.get("place", ""))
    if status.ok and in_bucket and bucket["state"] == "following":
        reaches[in_bucket] = asked - _LAG_S
    if status.ok and followers.get("state") == "following":
        for backup in world.followed:
            if backup.follower and backup.follower.keeps_up():
                reaches[backup] = asked - _LAG_S
    for backup, reach in reaches.items():
        world.has_written(backup, {it for it, at in world.people.facts.items() if at < reach})
    old = part(status.last, "old_history")
    if old and (old["is_durable"] or len(world.followed) > 1):
        # Here history leaves the disks in a second, not a day. A follower may lag unless awaited.
        for backup in world.followed:
            backup.is_promised = False
    return reaches


def settle(world: World) -> Result:
    """Waits until `status` exits 0, and every continuous backup has all that came before."""
    began, statuses = now(), list[Result]()

    def is_calm() -> bool:
        asked, status = now(), world.status()
        statuses.append(status)
        reaches = _note_promises(world, status, asked)
        expected = len(world.followed) + bool(part(status.last, "bucket_backup"))
        latest = min(began, max(world.people.facts.values(), default=0))
        has_all = len(reaches) == expected and all(at > latest for at in reaches.values())
        return status.ok and has_all and part(status.last, "ledger").get("state") != "incomplete"

    if not until(is_calm):
        followers = [it.follower for it in world.followed if it.follower]
        said = [it.said()[-300:] for it in followers if not it.keeps_up()]
        raise BrokenError("stuck", f"{brief(statuses[-1])}; followers that are behind: {said}")
    return statuses[-1]


def _restorer(world: World) -> Operator:
    """With the authority's key, even a folder that has ended can lead to a restore."""
    operator = world.dice.choice(world.operators)
    ended = [it for some in world.revoked.values() for it in some]
    if world.is_careful:
        world.hand_over_keys(operator.folder)
    elif ended and world.dice.random() < 0.2:
        return world.dice.choice(ended)
    return operator


def try_backups(
    world: World, restored: list[Backup] | None = None, is_midway: bool = False
) -> None:
    """Verifies every backup, and restores those that are named, or else those that are due."""
    asked, status = now(), world.status()
    live, ledger = _note_promises(world, status, asked), part(status.last, "ledger")
    if restored is None:
        due = [backup for backup in world.backups if backup.is_due]
        restored = [*due, *(backup for backup in live if backup not in due)][:_TRIALS]
    trials = []
    for backup in world.backups:
        operator = _restorer(world) if backup in restored else world.acting
        trial = Trial(world, backup, operator, world.store.clone(), world.folder / world.fresh("t"))
        trial.restores, trial.is_midway = backup in restored, is_midway and backup not in live
        trial.is_informed = backup in live or operator == world.acting
        backup.is_due &= not trial.restores
        trial.is_alone = trial.restores and backup.is_promised and world.dice.random() < 0.3
        if backup in live and ledger.get("state") == "whole":
            is_in_reach = "://" in ledger["place"] and not trial.is_alone
            trial.has_ledger = ledger["place"] == backup.place or is_in_reach
        trials.append(trial)
    outcomes = [apart(trial.run) for trial in trials]
    wait(outcomes)
    for trial, outcome in zip(trials, outcomes, strict=True):
        if outcome.exception():
            world.say(f"    {brief(status)}")
        if (words := outcome.result()) and trial.restores:
            world.say(f"    trial of {trial.backup.name}: {words}")


def _agree(world: World, stored: list[Line]) -> None:
    """Bo's own device, which has seen every era, has each stored message under the same `seq`."""
    world.people.insist("bo", "sync")
    seen = {line["id"]: line["seq"] for line in world.people.run("bo", "history", "@ada").lines}
    if odd := [
        (it.get("text", "")[:12], it["seq"], seen.get(it["id"]))
        for it in stored
        if seen.get(it["id"]) != it["seq"]
    ]:
        raise BrokenError("lost", f"two devices disagree on these texts' `seq`: {odd[:4]}")


def try_cluster(world: World) -> None:
    """The live cluster has all that it owes, serves those who count, and no one else."""
    people, names = world.people, world.machines.names
    # A trial has frozen its follower for some seconds.
    settle(world)
    people.insist("ada", "send", "@sam", "hello")
    if world.front:
        world.front.must_be_ready()
        people.insist("far", "send", "@sam", "hello from afar")
    folder, has_moved = world.folder / world.fresh("look"), not {*names} & {*FOUNDERS}
    cluster = world.acting.folder / "cluster.json" if has_moved else None
    witnesses = Witnesses(people, folder, cluster)
    _agree(world, witnesses.read(set(people.facts)))
    witnesses.stay_closed(set(people.facts))
    shutil.rmtree(folder)
    keys.refuse_operators(world, set(people.facts), names[0])
    if len(world.front_keys) > 1:
        keys.tell_fronts_apart(world, world.acting.folder / "cluster.json")


def _await_old_history(world: World, backup: Backup) -> None:
    if not until(lambda: world.program.operate(world.acting.folder, "verify", backup.place).ok):
        evidence = f"{backup.name} {world.order('verify', backup.place)}; {brief(world.status())}"
        raise BrokenError("spoiled", f"a follower that keeps up never verifies: {evidence}")


def after_step(world: World) -> None:
    for backup in world.followed:
        if backup.is_due and not backup.is_promised:
            _await_old_history(world, backup)
    try_backups(world)
    try_cluster(world)
