"""Plays one seed."""

import random
import shutil
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from check.drive.program import Setting
from check.procedures import judge
from check.procedures.isolation import isolate
from check.procedures.machines import Machines, site
from check.procedures.moments import whole_throughout
from check.procedures.people import People
from check.procedures.program import Program
from check.procedures.s3 import real
from check.procedures.s3.door import door
from check.procedures.s3.store import Store
from check.procedures.steps import STEPS, moves
from check.procedures.world import FOUNDERS, Operator, World
from check.record import Recorder
from check.soak.drive.cluster import SetupError

_SHARDS = 4


@dataclass(frozen=True)
class Plan:
    program: Path
    seed: int
    count: int
    steps: list[str]
    hindrances: list[str]
    is_careful: bool
    minio: Path | None
    garage: Path | None


def _store(plan: Plan, folder: Path) -> Store:
    server = None
    if plan.minio:
        server = real.minio(plan.minio, folder / "minio")
    elif plan.garage:
        server = real.garage(plan.garage, folder / "garage")
    store = Store(folder, server)
    store.add_key()
    return store


def _world(plan: Plan, folder: Path) -> World:
    dice, founder = random.Random(plan.seed), Operator("founder", folder / "founder")
    program = Program(plan.program)
    machines = Machines(program, folder / "nodes", hurries=dice.random() < 0.5)
    record = Recorder(folder / "devices.jsonl")
    people = People(Setting(plan.program, founder.folder / "cluster.json", folder, record, 0))
    (folder / "backups").mkdir()
    parts = program, folder, dice, _store(plan, folder), machines, people
    return World(*parts, plan.hindrances, plan.is_careful, founder, [founder])


def _found(world: World) -> None:
    """The cluster begins with a follower, with a bucket, or with no backup at all."""
    first = world.dice.choice(["follower", "follower", "bucket", "bucket", "nothing"])
    world.say(f"begin with {first}")
    declines = first == "nothing" and world.program.offers("init", "--without-ledger")
    options = ["--open-signup", "--shards", str(_SHARDS), *["--without-ledger"] * declines]
    world.order("init", *options, *map(site, FOUNDERS))
    for name in FOUNDERS:
        world.machines.join(name, world.acting.folder / f"{name}.token")
    if not (waited := world.order("wait", "--within", "60")).ok:
        raise SetupError(f"`wait` {waited}")
    safe = shutil.move(world.acting.folder / "authority.key", world.folder / "authority.key")
    world.program = Program(world.program.path, Path(safe))
    hindrances, world.hindrances = world.hindrances, []
    if first == "follower":
        moves.follower(world)
    elif first == "bucket":
        moves.bucket(world)
    world.hindrances = hindrances
    world.people.arrive()
    judge.settle(world)


def play(plan: Plan, folder: Path) -> None:
    """It leaves its processes to the end of its namespace."""
    isolate()
    world = _world(plan, folder)
    with door(world.store.serve), closing(world.people.setting.record):
        _found(world)
        for number in range(1, plan.count + 1):
            # Each step has its own dice, so that the timing of one does not change the next.
            world.dice = random.Random(f"{plan.seed} {number}")
            name = world.dice.choice(plan.steps)
            world.acting = world.dice.choice(world.operators)
            world.say(f"step {number}: {name}")
            if world.is_careful:
                world.hand_over_keys(world.acting.folder)
            world.people.live(world.dice)
            with whole_throughout(world):
                STEPS[name](world)
                judge.settle(world)
            judge.after_step(world)
        world.say("at the end")
        judge.try_backups(world, world.dice.sample(world.backups, min(3, len(world.backups))))
