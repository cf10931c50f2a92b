"""A thief with one of three devices, a lone survivor, and limits in the way of both."""

from check.drive.bystander import Bystander
from check.drive.cluster import Cluster
from check.drive.device import Device, fresh_text
from check.drive.follower import Follower
from check.record import now


def _three_devices(ann: Bystander, bob: Bystander) -> list[Device]:
    for _ in range(2):
        ann.link(ann.live[0])
    ann.say(bob.at)
    bob.say(ann.at)
    for device in ann.live:
        ann.insist(device, "sync")
    return list(ann.live)


def _works(ann: Bystander, bob: Bystander, device: Device) -> tuple[bool, bool]:
    """Whether it can send, and whether it can read what is sent now."""
    sends = device.run("--timeout", "2", "send", bob.at, fresh_text(ann.rng)).code == 0
    text = bob.say(ann.at)[1]
    lines = device.run("--timeout", "2", "history", bob.at).lines
    return sends, any(line.get("text") == text for line in lines)


def _strike(ann: Bystander, thief: Device, phone: Device, laptop: Device) -> None:
    thief.run("device", "remove", phone.id)
    ran = thief.run("device", "remove", laptop.id)
    told = ran.code, [(line.get("status"), line.get("barred")) for line in ran.lines]
    ann.expect("a second removal by one device is pending", told, (5, [("pending", True)]))


def outvoted_thief(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    thief, phone, laptop = _three_devices(ann, bob)
    _strike(ann, thief, phone, laptop)
    ann.barred("a barred device's send", laptop.run("send", bob.at, "hello"), "remove")
    named = [line.get("barred_by") for line in laptop.run("status").lines]
    ann.expect("a barred device names the thief", named, [thief.id])
    code = ann.insist(ann.new_device(), "link", ann.name, *ann.cluster(), "--no-wait")["code"]
    ann.expect("the thief adds no device", thief.run("device", "approve", code).code == 0, False)
    lowered = thief.run("policy", "set", "--grant", "1").code == 0
    ann.expect("the thief changes no policy", lowered, False)
    missed = bob.say(ann.at)[1]
    for voter in ann.rng.sample([phone, laptop], 2):
        voter.run("device", "remove", thief.id)
    laptop.run("sync")
    members = [line["members"] for line in laptop.run("status").lines]
    ann.expect("two votes put the thief out", members, [[laptop.id]])
    texts = [line.get("text") for line in laptop.run("history", bob.at).lines]
    ann.expect("the owner gets what came meanwhile", missed in texts, True)
    able = [_works(ann, bob, device) for device in (laptop, thief)]
    ann.expect("only the owner chats on", able, [(True, True), (False, False)])


def shares_win(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    thief, phone, laptop = _three_devices(ann, bob)
    _strike(ann, thief, phone, laptop)
    new = ann.new_device()
    new.run("recover", *ann.cluster(), stdin=ann.shares[:2])
    able = [_works(ann, bob, device) for device in (new, thief)]
    ann.expect("the shares win against a thief", able, [(True, True), (False, False)])


def removed_before_a_restore(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    """The device that removes the thief never returns, and the third has not heard of it."""
    thief, phone, laptop = _three_devices(ann, bob)
    follower, began = Follower(cluster, cluster.folder / f"follower of {ann.name}"), now()
    try:
        follower.start()
        follower.kill()
        phone.run("device", "remove", thief.id)
        cluster.lose()
    finally:
        follower.kill()
    cluster.restore(follower.folder, began)
    code = ann.insist(ann.new_device(), "link", ann.name, *ann.cluster(), "--no-wait")["code"]
    linked = thief.run("device", "approve", code).code == 0
    thief.run("device", "remove", laptop.id)
    able = linked, [_works(ann, bob, device) for device in (thief, laptop)]
    want = False, [(False, False), (True, True)]
    ann.expect("the ledger keeps a thief out, and holds no one back", able, want)


def second_voter(ann: Bystander, _bob: Bystander, cluster: Cluster) -> None:
    """After a restore, a thief with one of two devices tries to link a second voter."""
    thief, backup = ann.live[0], cluster.folder / f"backup of {ann.name}"
    phone = ann.link(thief)
    cluster.operate("backup", str(backup)).check_returncode()
    cluster.lose()
    cluster.restore(backup, now(), "--without-ledger")
    ann.live = [thief]
    code = ann.insist(ann.new_device(), "link", ann.name, *ann.cluster(), "--no-wait")["code"]
    codes = [thief.run("device", *args).code for args in (("approve", code), ("remove", phone.id))]
    stays = phone.id in ann.insist(thief, "status")["members"]
    ann.expect("a device that one other links alone is kept out", (codes, stays), ([3, 5], True))


def lone_survivor(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    survivor, *lost = _three_devices(ann, bob)
    survivor.run("device", "remove", *(device.id for device in lost))
    able = [_works(ann, bob, device) for device in (survivor, lost[0])]
    ann.expect("a survivor shuts the others out at once", able, [(True, True), (False, False)])
    survivor.run("shares", "use", stdin=ann.shares[:2])
    new = ann.new_device()
    code = ann.insist(new, "link", ann.name, *ann.cluster(), "--no-wait")["code"]
    linked = survivor.run("device", "approve", code).code
    ann.expect("with the shares a survivor links at once", linked, 0)


def limits_block_no_remedy(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    owner, thief, other = _three_devices(ann, bob)
    groups = [ann.do("group", "create", "mine", bob.at)["chat"]]
    groups.append(bob.do("group", "create", "theirs", ann.at)["chat"])
    ann.do("sync")

    def use_everything_up(device: Device) -> None:
        device.run("send", bob.at, "--lines", stdin=["x" * 60_000] * 16)
        ann.barred("a send past the total", device.run("send", bob.at, "x" * 60_000), "limit")

    cluster.operate("account", "limit", ann.name, "--total", "400KiB").check_returncode()
    use_everything_up(thief)
    remedies = [("rotate",), ("group", "remove", groups[0], bob.at), ("group", "leave", groups[1])]
    codes = [owner.run(*args).code for args in (*remedies, ("device", "remove", thief.id))]
    ann.expect("no limit refuses a rotation, a leaving or a removal", codes, [0] * 4)
    ann.expect("the owner chats after a thief", _works(ann, bob, owner), (True, True))
    cluster.operate("account", "suspend", ann.name).check_returncode()
    ann.barred("a suspended account's send", other.run("send", bob.at, "hello"), "suspended")
    missed, new = bob.say(ann.at)[1], ann.new_device()
    recovered = new.run("recover", *ann.cluster(), stdin=ann.shares[:2]).code
    ann.expect("no suspension refuses a recovery", recovered, 0)
    cluster.operate("account", "resume", ann.name).check_returncode()
    texts = [line.get("text") for line in new.run("history", bob.at).lines]
    ann.expect("what came during a suspension arrives", missed in texts, True)


def strangers_groups(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    """They have not met."""
    device = ann.live[0]
    ann.do("group", "create", "own")
    bob.do("group", "create", "family", ann.at)
    ann.do("sync")
    sent = device.run("send", "family", "a secret").code == 0
    ann.expect("a name sends nothing to a stranger's group", sent, False)
    made = [bob.live[0].run("group", "create", f"g{n}", ann.at).code == 0 for n in range(101)]
    ann.expect("a stranger opens 100 groups", 1 + sum(made), 100)


def inherited_group(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    """Bob leaves the group that he made, so Ann, who has never met him, becomes its admin."""
    device = ann.live[0]
    ann.do("group", "create", "own")
    group = bob.do("group", "create", "family", ann.at)["chat"]
    bob.expect("its admin can't leave at once", bob.live[0].run("group", "leave", group).code, 5)
    bob.insist(bob.live[0], "shares", "use", stdin=tuple(bob.shares[:2]))
    bob.do("group", "leave", group)
    asking = [chat["chat"] for chat in ann.ask(device, "requests")]
    sent = device.run("send", "family", "a secret").code == 0
    ann.expect("a stranger's group stays a request once left", (asking, sent), ([group], False))
