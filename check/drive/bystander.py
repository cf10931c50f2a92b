"""A person who plays scripts, each step of which says what the docs promise."""

from check.drive.account import Account
from check.drive.device import Device, fresh_text
from check.record import Barred, Line, Ran


class Bystander(Account):
    """An account whose messages its scripts judge, so it is not enrolled in the record."""

    @property
    def at(self) -> str:
        return f"@{self.name}"

    def enrol(self, device: Device, device_id: str) -> None:
        device.id = device_id

    def expect(self, promise: str, got: object, want: object) -> None:
        self.setting.record.expect(promise, got, want)

    def barred(self, attempt: str, ran: Ran, cause: str) -> None:
        said = ran.stderr + "".join(line.get("reason", "") for line in ran.lines)
        self.setting.record.add(Barred(ran.t, ran.began, attempt, ran.code, said, cause))

    def do(self, *args: str) -> Line:
        return self.insist(self.live[0], *args)

    def say(self, chat: str, text: str = "") -> tuple[str, str]:
        """Sends one message, and gives its id and text."""
        text = text or fresh_text(self.rng)
        return self.do("send", chat, text, "--key", text.split()[0])["id"], text

    def ask(self, device: Device, *args: str) -> list[Line]:
        """Catches up, and then asks what the device holds."""
        self.insist(device, "sync")
        return device.run("--no-sync", *args).lines
