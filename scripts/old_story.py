"""A seeded story of people, devices and groups, with a model of what each person should see."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from rig import Home, Line, Rig

PEOPLE = ["ada", "bob", "cy", "dee", "eve"]
MOST_GROUPS = 3
PENDING = 5


@dataclass
class Message:
    id: str
    chat: str
    author: str
    readers: set[str]
    # What it says now, or `None` once it is deleted.
    text: str | None
    # Readers who were out of the chat at a change, and what each had last seen.
    stale: dict[str, str | None] = field(default_factory=dict)
    # A restore has lost it or a change to it.
    is_lost: bool = False
    changed_at: int = 0


class Story:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig = rig
        self.random = random.Random(seed)
        self.told: list[str] = []
        self.devices = {name: [name] for name in PEOPLE}
        self.removed: list[str] = []
        # Releases before 0.4.0 gave a returning member none of the edits that it had missed.
        self.passes_changes_on = False
        self.is_restored = False
        # After a restore, a removal only bars its target for the first days.
        self.waiting: set[str] = set()
        self.programs: dict[str, Path] = dict.fromkeys(PEOPLE, rig.program)
        self.groups: dict[str, set[str]] = {}
        self.messages: list[Message] = []
        for name in PEOPLE:
            rig.join(name, "signup", name)

    def home(self, device: str) -> Home:
        return Home(self.programs[device], self.rig.root / device)

    def run(self, device: str, *args: str, codes: tuple[int, ...] = (0,)) -> list[Line]:
        self.told.append(" ".join([f"{device}:", *(arg[:12] for arg in args)]))
        return self.home(device).run("--timeout", "60", *args, codes=codes)

    def awake(self, person: str) -> str:
        """A device of this person that has just synced. The second mostly sleeps."""
        devices = self.devices[person]
        device = devices[-1] if self.random.random() < 0.2 else devices[0]
        self.run(device, "sync")
        return device

    def pick(self, names: set[str]) -> str:
        return self.random.choice(sorted(names))

    def play(self, steps: int) -> None:
        acts: list[Callable[[], None]] = [self.say, self.change_group] * 5
        acts += [self.amend, self.amend, self.change_devices, self.change_devices]
        acts += [self.write_directly, self.create, self.rotate, self.wake]
        if not self.groups:
            self.create()
        for _ in range(steps):
            self.random.choice(acts)()

    def create(self) -> None:
        if len(self.groups) < MOST_GROUPS:
            people = self.random.sample(PEOPLE, self.random.randint(3, 4))
            others = [f"@{name}" for name in people[1:]]
            made = self.run(self.awake(people[0]), "group", "create", "club", *others)
            self.groups[made[-1]["chat"]] = set(people)

    def send(self, author: str, target: str, readers: set[str]) -> None:
        text = f"№ {len(self.messages)}"
        sent = self.run(self.awake(author), "send", target, text)[-1]
        message = Message(sent["id"], target, author, set(readers), text)
        message.changed_at = len(self.told)
        self.messages.append(message)

    def say(self) -> None:
        chat, members = self.random.choice(list(self.groups.items()))
        self.send(self.pick(members), chat, members)

    def write_directly(self) -> None:
        author, reader = self.random.sample(PEOPLE, 2)
        self.send(author, f"@{reader}", {author, reader})

    def amend(self) -> None:
        def present(message: Message) -> set[str]:
            return self.groups.get(message.chat, message.readers)

        live = [m for m in self.messages if m.text and not m.is_lost and m.author in present(m)]
        if not live:
            return
        message = self.random.choice(live)
        absent = message.readers - present(message)
        message.stale = {reader: message.stale.get(reader, message.text) for reader in absent}
        message.text = self.random.choice([f"{message.text}+", None])
        verb, texts = ("edit", [message.text]) if message.text else ("delete", [])
        self.run(self.awake(message.author), verb, message.chat, message.id, *texts)
        message.changed_at = len(self.told)

    def change_group(self) -> None:
        chat, members = self.random.choice(list(self.groups.items()))
        someone = self.pick(members)
        device = self.awake(someone)
        row = next(row for row in self.run(device, "chats") if row["chat"] == chat)
        admin = next(member["name"] for member in row["members"] if member["admin"])
        outside = set(PEOPLE) - members
        if outside and (len(members) < 3 or self.random.random() < 0.45):
            added = self.pick(outside)
            self.run(self.awake(admin), "group", "add", chat, f"@{added}")
            members.add(added)
            for message in self.messages:
                if message.chat == chat and self.passes_changes_on:
                    message.stale.pop(added, None)
        elif someone == admin or self.random.random() < 0.4:
            self.run(device, "group", "leave", chat)
            members.remove(someone)
        else:
            self.run(self.awake(admin), "group", "remove", chat, f"@{someone}")
            members.remove(someone)

    def change_devices(self) -> None:
        person = self.random.choice(PEOPLE)
        devices = self.devices[person]
        if person in self.waiting:
            return
        if len(devices) == 1:
            label = f"{person}-{len(self.programs)}"
            self.programs[label] = self.rig.program
            code = self.rig.join(label, "link", person, "--no-wait")["code"]
            self.run(devices[0], "device", "approve", code)
            self.run(label, "sync")
            devices.append(label)
        elif self.random.random() < 0.5:
            self.removed.append(devices.pop(self.random.randrange(2)))
            codes = (0, PENDING) if self.is_restored else (0,)
            said = self.run(self.awake(person), "device", "remove", self.removed[-1], codes=codes)
            if said[-1].get("status") == "pending":
                self.waiting.add(person)

    def rotate(self) -> None:
        self.run(self.awake(self.random.choice(PEOPLE)), "rotate")

    def wake(self) -> None:
        self.run(self.devices[self.random.choice(PEOPLE)][-1], "sync")
