"""Everyday commands on a quiet cluster: names, pages, contacts, shares, bots and a home's key."""

import shutil
from collections.abc import Callable

from check.drive.bystander import Bystander
from check.drive.device import fresh_text
from check.record import Line

Script = Callable[[Bystander, Bystander], None]
"""Ann and Bob have one device each before it, and after it."""


def requests(ann: Bystander, bob: Bystander) -> None:
    """They have not met."""

    def asking() -> list[str]:
        return [chat["title"] for chat in bob.ask(bob.live[0], "requests")]

    ann.say(bob.at)
    bob.expect("a stranger's chat is a request", asking(), [ann.at])
    bob.do("accept", ann.at)
    bob.expect("an accepted chat is no request", asking(), [])


def pages(ann: Bystander, bob: Bystander) -> None:
    def history(*args: str) -> list[Line]:
        return bob.ask(bob.live[0], "history", ann.at, *args)

    ids = [ann.say(bob.at)[0] for _ in range(4)]
    seqs = [str(line["seq"]) for line in history("--last", "4")]
    slices = ("--last", "2", "--before", seqs[3]), ("--first", "2", "--after", seqs[0])
    got = [[line["id"] for line in history(*bounds)] for bounds in slices]
    bob.expect("history comes in pages", got, [ids[1:3]] * 2)
    bob.live[0].run("reply", ann.at, ids[1][-8:], fresh_text(bob.rng))
    answered = history("--last", "1")[0].get("reply_to", {}).get("id")
    bob.expect("the last eight digits name a message", answered, ids[1])


def control_codes(ann: Bystander, bob: Bystander) -> None:
    word = fresh_text(ann.rng).split()[0]
    ann.say(bob.at, f"{word} \x1b[2J\u202e\nforged")
    text = bob.live[0].run_plainly("history", ann.at, "--last", "1").stdout
    spelled = r"\u{1b}" in text and not {"\x1b", "\u202e"} & set(text)
    bob.expect("control codes are spelled out", spelled, True)
    further = [line.strip()[0] in "|│" for line in text.splitlines() if "forged" in line]
    bob.expect("a message's further lines start with a bar", further, [True])


def standings(ann: Bystander, bob: Bystander) -> None:
    def standing() -> str:
        return str(ann.do("safety", bob.name)["standing"])

    ann.do("safety", bob.name, "--verify")
    ann.do("block", bob.name)
    ann.do("unblock", bob.name)
    ann.expect("a verified number outlasts a block", standing(), "verified")
    for args in (("safety", bob.name, "--verify"), ("contact", "remove", bob.name)):
        ann.do("block", bob.name)
        ann.live[0].run(*args)
        ann.expect(f"`{args[0]}` ends no block", standing(), "blocked")
    ann.do("contact", "add", bob.name)
    ann.expect("adding a contact ends a block", standing() == "blocked", False)


def wrong_shares(ann: Bystander, bob: Bystander) -> None:
    retired = ann.shares[0]
    ann.replace_shares()
    for kind, share in (("a retired", retired), ("another account's", bob.shares[0])):
        ran = ann.live[0].run("shares", "entrust", bob.at, stdin=[share])
        ann.expect(f"{kind} share is not entrusted", ran.code, 3)
    ran = ann.live[0].run("shares", "entrust", ann.at, stdin=[ann.shares[0]])
    ann.expect("no share is entrusted to its owner", ran.code in (1, 3), True)


def naming_devices(ann: Bystander, _bob: Bystander) -> None:
    first = ann.live[0]
    ann.do("policy", "set", "--grant", "1")
    twins = [ann.link(first, "--device", "Twin") for _ in range(2)]

    def members() -> int:
        return len(ann.do("status")["members"])

    ran = first.run("device", "remove", "twin")
    ann.expect("a label that fits two devices removes none", (ran.code, members()), (1, 3))
    plan = first.run("device", "remove", twins[0].id[:8], "--dry-run").lines
    named = [twin.id in str(line.get("removes")) for line in plan for twin in twins]
    ann.expect("a dry run only names its target", (named, members()), ([True, False], 3))
    ann.live = [first]
    ann.remove(first, twins[0])
    ran = first.run("device", "remove", "tWIN")
    ann.expect("a label names a device in any letter case", (ran.code, members()), (0, 1))


def lost_position(ann: Bystander, bob: Bystander) -> None:
    bot = bob.live[0]
    ann.say(bob.at)
    lines = bob.insist_all(bot, "sync", "--after", "start")
    position = str([line["position"] for line in lines if "position" in line][-1])
    shutil.rmtree(bot.path / "cache")
    events = [line.get("event") for line in bob.insist_all(bot, "sync", "--after", position)]
    bob.expect("a bot is told that its position is lost", events[:1], ["reset"])


def locked_home(ann: Bystander, bob: Bystander) -> None:
    ann.say(bob.at)
    ran = ann.live[0].run_plainly("--no-sync", "history", bob.at, key="not the key" * 4)
    ann.expect("another key opens no home", (ran.returncode, ran.stdout), (1, ""))


SCRIPTS: list[Script] = [
    requests,
    pages,
    control_codes,
    standings,
    wrong_shares,
    naming_devices,
    lost_position,
    locked_home,
]
