"""Link codes that are approved long after they were shown."""

from collections.abc import Iterator
from contextlib import contextmanager

from check.drive.bystander import Bystander
from check.drive.program import Command
from check.record import Line


@contextmanager
def held_codes(person: Bystander) -> Iterator[None]:
    """Two codes outlast a block: one of a device that waits, and one of a device that has gone."""
    gone, waiter = person.new_device(), person.new_device()
    codes = [person.insist(gone, "link", person.name, *person.cluster(), "--no-wait")]
    waiting = Command(person.setting, waiter.home, ["link", person.name, *person.cluster()])
    printed = waiting.lines()
    try:
        codes.append(next(printed))
        yield
        for code in codes:
            person.do("device", "approve", code["code"])
    except BaseException:
        waiting.process.kill()
        raise
    waiting.expect_end()
    rest: list[Line] = list(printed)
    linked = waiting.finish(rest).code, [line.get("event") for line in rest]
    person.expect("a waiting link outlasts every fault", linked, (0, ["linked"]))
    members = person.insist(gone, "status")["members"]
    joined = [code["device"] in members for code in codes]
    person.expect("codes outlast every fault", joined, [True, True])
    linked_ids = [code["device"] for code in codes]
    person.insist_all(person.live[0], "device", "remove", *linked_ids, target=gone)
