"""All fronts die under the devices that use them."""

import random
import time

from check.soak.drive import people
from check.soak.drive.faults import harm
from check.soak.drive.world import World, succeed


def kill_front(world: World, dice: random.Random) -> None:
    number, fronts = len(world.extras), world.cluster.fronts
    far = people.sign_up(world, f"ada{number}", "staged", fronted=True)
    near = people.sign_up(world, f"bo{number}", "staged", fronted=False)
    world.extras += [far, near]

    def write_from_afar(patience_s: int) -> int | None:
        home, chat = far.homes[0], f"@{near.name}"
        return succeed(lambda: home.send(chat, world.text(), timeout=3), patience_s).code

    write_from_afar(30)
    with harm(world, "kill_front"):
        for front in fronts:
            front.kill()
        world.recorder.note("front_killed")
        sent = succeed(lambda: near.homes[0].send(f"@{far.name}", world.text()), 30)
        world.recorder.expect("R1: other devices do without it", sent.code, 0)
        write_from_afar(0)
        time.sleep(dice.choice([0, 3, 9]))
        world.recorder.note("front_starting")
        for front in fronts:
            front.start()
    world.recorder.expect("R1: its devices return with it", write_from_afar(30), 0)
