"""Goes past each fixed limit that a command can reach."""

from check.drive.bystander import Bystander

TEXT_BYTES = 64 * 1024
GROUP_ACCOUNTS = 1000
DEVICES = 12


def try_each(ann: Bystander, bob: Bystander) -> None:
    """Ann has one device, and ends with a recovered one."""
    first = ann.live[0]
    text = "x" * (TEXT_BYTES + 1)
    ann.barred("a long text", first.run("send", bob.at, text), str(TEXT_BYTES))
    ann.barred("a long line", first.run("send", bob.at, "--lines", stdin=[text]), str(TEXT_BYTES))
    others = (f"@guest{n}" for n in range(GROUP_ACCOUNTS + 1))
    ann.barred("a large group", first.run("group", "create", "all", *others), str(GROUP_ACCOUNTS))
    ann.do("policy", "set", "--grant", "1")
    while len(ann.live) < DEVICES:
        ann.link(first)
    code = ann.insist(ann.new_device(), "link", ann.name, *ann.cluster(), "--no-wait")["code"]
    ann.barred("a device too many", first.run("device", "approve", code), str(DEVICES))
    members = ann.insist(ann.recover(), "status")["members"]
    ann.expect("recovery works with every place taken", members, [ann.live[0].id])
