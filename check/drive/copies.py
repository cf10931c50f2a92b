"""Clusters and homes that are put back or copied, keys that are used again, and an outage."""

import shutil
import time

from check.drive.bystander import Bystander
from check.drive.cluster import Cluster, kill_together
from check.drive.device import Device, fresh_text
from check.drive.program import Command
from check.record import now


def _news(person: Bystander) -> list[str]:
    return [line["text"] for line in person.insist_all(person.live[0], "sync") if "text" in line]


def _stored(reader: Bystander, chat: str) -> list[str]:
    """What the cluster itself holds. The reader is left with a recovered device."""
    return [line.get("text", "") for line in reader.ask(reader.recover(), "history", chat)]


def all_nodes_put_back(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    """No node can tell. More is then written than was lost, before Bob looks."""
    ann.say(bob.at)
    bob.say(ann.at)
    kill_together(cluster.nodes)
    for node in cluster.nodes:
        node.copy_disk()
        node.start()
    cluster.await_whole()
    lost = [ann.say(bob.at)[1] for _ in range(3)]
    _news(bob)
    kill_together(cluster.nodes)
    for node in cluster.nodes:
        node.reboot()
        node.put_disk_back()
    for node in cluster.nodes:
        node.start()
    cluster.await_whole()
    later = [ann.say(bob.at)[1] for _ in range(5)]
    ran = bob.live[0].run("sync")
    noticed = [line["text"] for line in ran.lines if "text" in line], "warning" in ran.stderr
    bob.expect("a reader notices that all nodes were put back", noticed, (later, True))
    again = ann.live[0].run("send", bob.at, lost[0], "--key", lost[0].split()[0]).code
    held = lost[0] in _stored(bob, ann.at)
    ann.expect("a repeated key saves a lost text again", (again, held), (0, True))


def further_backup(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    """Every disk is replaced between two backups, so no node has the log that joins them."""
    folder = cluster.folder / f"backup of {ann.name}"

    def back_up() -> set[bytes]:
        cluster.operate("backup", str(folder)).check_returncode()
        return {path.read_bytes() for path in folder.iterdir()}

    old = [fresh_text(ann.rng) + ann.rng.randbytes(30_000).hex() for _ in range(16)]
    for text in old:
        ann.say(bob.at, text)
    first = back_up()
    group = ann.do("group", "create", "since", bob.at)["chat"]
    new = [ann.say(chat)[1] for chat in (bob.at, group)]
    for node in cluster.nodes:
        node.wipe()
        node.start()
        cluster.await_whole()
    written = sum(map(len, back_up() - first))
    ann.expect("a further backup writes only what is new", written < len("".join(old)) / 2, True)
    cluster.lose()
    cluster.restore(folder, now())
    reader = bob.recover()
    read = [
        line.get("text") for chat in (ann.at, group) for line in bob.ask(reader, "history", chat)
    ]
    bob.expect("a further backup restores the old and the new", read == old + new, True)


def cloned_home(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    """Both copies go on sending, in turn, to two conversations."""
    first, clone = ann.live[0], ann.new_device()
    chats = bob.at, ann.do("group", "create", "aside", bob.at)["chat"]
    for chat in chats:
        ann.say(chat)
    _news(bob)
    first.copy_to(clone.path)
    turns: list[Device] = [first, first, first, clone, clone, first, clone, first]
    texts = [fresh_text(ann.rng) for _ in turns]
    runs = [device.run("send", chats[n % 2], texts[n]) for n, device in enumerate(turns)]
    ann.expect("a cloned home's messages show once, in order", _news(bob), texts)
    warned = ["copy" in ran.stderr for ran in runs[:4]]
    ann.expect("a home says that it is a copy, once it is", warned, [False, False, False, True])


def reused_key(ann: Bystander, bob: Bystander, _cluster: Cluster) -> None:
    device, first = ann.live[0], fresh_text(ann.rng)
    device.run("send", bob.at, first, "--key", "order-1")
    codes = []
    for _ in range(2):
        codes.append(device.run("send", bob.at, fresh_text(ann.rng), "--key", "order-1").code)
        shutil.rmtree(device.path / "cache")
    outcome = codes, _stored(bob, ann.at)
    ann.expect("`saved` is said only of the text that was saved", outcome, ([3, 3], [first]))


def outage(ann: Bystander, bob: Bystander, cluster: Cluster) -> None:
    """Plain `send` gives up. `--keep-trying` does not, unless it is killed."""
    device, texts = ann.live[0], [fresh_text(ann.rng) for _ in range(3)]
    ann.say(bob.at)
    _news(bob)
    kill_together(cluster.nodes[:2])
    trying = ["--timeout", "1", "send", bob.at, "--keep-trying"]
    killed = Command(ann.setting, device.home, [*trying, "never sent"])
    plain = device.run("--timeout", "1", "send", bob.at, "refused")
    device.note("killed")
    killed.process.kill()
    killed.expect_end()
    killed.finish(list(killed.lines()))
    patient = Command(ann.setting, device.home, [*trying, "--lines"])
    for text in texts:
        patient.write(text)
    patient.expect_end()
    time.sleep(1.5)
    told = plain.code, [line.get("code") for line in plain.lines], patient.process.poll()
    ann.expect("in an outage only `--keep-trying` waits", told, (3, ["unavailable"], None))
    for node in cluster.nodes[:2]:
        node.start()
    answers = [line["status"] for line in patient.lines() if "event" not in line]
    ended = patient.finish([]).code, answers
    ann.expect("`--keep-trying` outlasts an outage", ended, (0, ["saved"] * len(texts)))
    cluster.await_whole()
    ann.do("sync")
    bob.expect("only what was called saved shows, once and in order", _news(bob), texts)
