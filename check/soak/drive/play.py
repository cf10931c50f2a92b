"""One run: people sign up, the faults come one after another, and every device is audited."""

from __future__ import annotations

import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from check.drive.device import search
from check.drive.follower import Follower
from check.drive.program import Setting
from check.record import Line, Ran, Recorder, now
from check.soak.drive import (
    buckets,
    files,
    fronts,
    group_stories,
    groups,
    load,
    operators,
    people,
    takeovers,
    upgrades,
)
from check.soak.drive.cluster import MOVE_ALL, SetupError, SoakCluster, install
from check.soak.drive.faults import NODE_FAULTS, Fault
from check.soak.drive.home import WRECKED, Home
from check.soak.drive.stories import STORIES
from check.soak.drive.world import Person, Plan, World, each, persist, succeed

NAMES = ["ada", "bo", "cy", "di", "ed", "flo", "gus", "hal"]
SCHEDULED: dict[str, Fault] = NODE_FAULTS | STORIES | group_stories.STORIES
SCHEDULED |= {"kill_front": fronts.kill_front, "rolling_upgrade": upgrades.rolling_upgrade}
SCHEDULED |= takeovers.STORIES | buckets.STORIES | {"revoke_operator": operators.revoke_operator}
ONCE = {"grow_and_drain", "roll_back_all", "overload", "rollback_beside_follower"}
ONCE |= {"rolling_upgrade", *(name for name in SCHEDULED if "restore" in name)}
THROUGHOUT = [*people.CHURN, "load", "groups", "admins", "files", "signals"]
CALM_SECS = 33
OLD_RELEASE_SECS = 25


def say(text: str) -> None:
    print(f"{now():.1f}  {text}", file=sys.stderr, flush=True)


def unfit(plan: Plan) -> set[str]:
    """The faults that this cluster can't have."""
    without_bucket = {"roll_back_all", "rollback_beside_follower"}
    names = without_bucket if plan.minio else set(buckets.STORIES)
    return names if plan.fronts > 1 else names | {"lose_a_front"}


def populate(world: World) -> None:
    dice = world.dice("people")
    for name in NAMES:
        world.people[name] = people.sign_up(world, name, "live")
    everyone = list(world.people.values())
    world.groups.append(groups.create(everyone[0], NAMES[1:]))
    for size in (2, 2, 3, 3, 4, 5):
        admin, *others = dice.sample(everyone, size + 1)
        world.groups.append(groups.create(admin, [other.name for other in others]))
    each(compare_safety_numbers, everyone)

    def equip(person: Person) -> None:
        load.begin(world, person.homes[0])
        for role in ("visitor", ["bot", "visitor", "live"][NAMES.index(person.name) % 3]):
            people.link(world, person, role, person.homes)

    each(equip, everyone)


def compare_safety_numbers(person: Person) -> None:
    if person.name in NAMES:
        other = NAMES[NAMES.index(person.name) ^ 1]
        person.homes[0].run("safety", other, name=other)


def await_agreement(world: World) -> None:
    """Asks each account's running devices where they stand, until they agree or 30 s are over."""

    def ask(person: Person) -> None:
        with person.lock:
            began = now()
            while homes := [home for home in person.homes if home.loops[1:]]:
                at = now()
                rows = [home.run("status", "--no-sync", round=at).last for home in homes]
                same = len({row.get("root") for row in rows}) == 1
                if (same and all(row.get("current") for row in rows)) or at > began + 32:
                    return
                time.sleep(0.5)

    each(ask, world.people.values())


def inject(world: World) -> None:
    """Every chosen fault once, and then more of them until the time is up."""
    dice, deadline = world.dice("faults"), time.monotonic() + world.plan.seconds
    chosen = [name for name in SCHEDULED if name in world.faults - unfit(world.plan)]
    queue, again = dice.sample(chosen, len(chosen)), [name for name in chosen if name not in ONCE]
    # The made-up version comes last, so that the other faults meet the real one.
    queue.sort(key=lambda name: name != "rolling_upgrade")
    while queue or (again and time.monotonic() < deadline):
        if WRECKED.is_set():
            return
        name = queue.pop() if queue else dice.choice(again)
        say(name)
        world.recorder.note("injected", name=name)
        try:
            SCHEDULED[name](world, dice)
        except (SetupError, subprocess.SubprocessError) as error:
            world.recorder.note(
                "not_staged", name=name, why=f"{error} {getattr(error, 'stderr', '')}"
            )
        await_agreement(world)
        time.sleep(dice.uniform(0, 1.5))
    time.sleep(max(0, deadline - time.monotonic()))


def audit(home: Home, how: str) -> list[Line]:
    """Reads all that a device holds. `how` says how it came by it."""

    def current(result: Ran) -> bool:
        return result.code == 0 and not result.stderr

    succeed(lambda: home.run("sync", audit=how), 35)
    if home.role == "bot":
        home.run("sync", "--after", home.position, after=home.position)
    export = persist(lambda: home.run("export", audit=how), current, 10)
    for args in (["status"], ["contact", "list"], ["unsettled"]):
        home.run(*args, audit=how)
    return export.lines


def end(world: World) -> None:
    dice, everyone = world.dice("end"), world.everyone()
    for person in everyone:
        if person.blocks:
            people.set_standing(person, dice, "unblock", person.blocks, name=person.blocks)
    each(Home.retire, world.homes)
    members = [home for person in everyone for home in person.homes]
    # Each round lets devices settle their sends and finish their accounts' changes.
    for _ in range(2):
        each(lambda home: home.run("sync"), members)
    each(lambda home: audit(home, "kept"), members)
    each(lambda home: people.steal(world, home, world.dice(home.name)), world.thieves[-12:])

    fetched: set[str] = set()

    def renew(person: Person) -> None:
        way = everyone.index(person) % 3
        if way == 0:
            people.delete_cache(world, person.homes[0])
            files.audit(world, person.homes[0], audit(person.homes[0], "rebuilt"), fetched)
        elif way == 1 and (home := people.link(world, person, "staged", person.homes)):
            files.audit(world, home, audit(home, "linked"), fetched)
        elif home := people.recover(world, person, "staged"):
            files.audit(world, home, audit(home, "recovered"), fetched)

    each(renew, everyone)
    each(compare_safety_numbers, everyone)
    each(lambda p: p.homes[0].send(f"@{p.name}", world.text(), farewell=True), everyone)


@contextmanager
def churning(world: World) -> Iterator[None]:
    world.ending.clear()
    loops = [world.spawn(people.churn, world, person) for person in world.people.values()]
    loops += [world.spawn(groups.churn, world), world.spawn(people.thieves, world)]
    yield
    world.ending.set()
    for home in world.homes if WRECKED.is_set() else ():
        home.retired.set()  # Commands may wait for as long as messages keep coming.
    for loop in loops:
        loop.join()


def upgrade_from_the_old_release(world: World) -> None:
    say("the old release")
    follower = Follower(world.cluster, world.cluster.folder / "backup")
    try:
        follower.start()
        with churning(world):
            time.sleep(OLD_RELEASE_SECS)
        say("upgrade")
        upgrades.upgrade(world, world.dice("upgrade"), follower)
        follower.retire()
    finally:
        follower.kill()
    world.faults = set(world.plan.faults)
    await_agreement(world)


def run(world: World) -> None:
    cluster, has_load = world.cluster, "load" in world.faults
    cluster.found(world.plan.nodes, world.plan.replicas)
    if world.plan.old_program:
        world.faults -= upgrades.UNKNOWN_TO_OLD
        populate(world)
        upgrade_from_the_old_release(world)
    if world.plan.minio:
        cluster.use_bucket(world.plan.minio)
    cluster.open_fronts(world.plan.fronts)
    if has_load and not world.people:
        populate(world)
    with churning(world):
        time.sleep(5 * has_load)
        inject(world)
        say("calm")
        time.sleep(CALM_SECS * has_load)
    await_agreement(world)
    say("audit")
    end(world)
    operators.audit(world)
    if cluster.bucket:
        buckets.verify(world)
    exited = [node.name for node in cluster.nodes if not node.is_running()]
    cluster.close()
    for place in ("homes", "nodes"):
        world.recorder.add(search(place, (world.setting.folder / place).rglob("*")))
    world.recorder.note("finished", exited=exited)


def play(folder: Path, plan: Plan) -> None:
    first = plan.old_program or plan.program
    settings = plan.settings + (MOVE_ALL if plan.minio else [])
    with (
        closing(Recorder(folder / "record.jsonl")) as record,
        closing(SoakCluster(first, folder / "nodes", record, settings)) as cluster,
    ):
        setting = Setting(
            folder / "program", cluster.credentials / "cluster.json", folder, record, 0
        )
        install(first, setting.program)
        world = World(cluster, setting, plan)
        record.note("run", seed=plan.seed, nodes=plan.nodes, replicas=plan.replicas)
        try:
            run(world)
        finally:
            world.ending.set()
            for home in world.homes:
                home.retired.set()
            time.sleep(0.5)
            for process in [process for home in world.homes for process in home.running.copy()]:
                process.tell(signal.SIGKILL)
                process.ended.wait()
