"""Judges groups with several admins."""

from check.record import Line
from check.soak.judge.calls import Call
from check.soak.judge.history import exports
from check.soak.judge.model import Model
from check.soak.judge.verdicts import Verdicts


def rights(model: Model, v: Verdicts) -> None:
    """G4: a change by one who is no admin, or against a senior admin, is not answered as done."""
    for call in (call for call in model.calls if call.about.get("forbidden")):
        post = model.admins[call.about["chat"], model.devices[call.home].account]
        if post.during(call.start, call.end) is not None and not v.holds("G4", call.code != 0):
            v.broken("G4", f"{call} was done, although its account lacked the right")


def one_view(model: Model, v: Verdicts) -> None:
    """G5: at the end, members list the same name, members and admins, and the right admins."""
    first: dict[str, tuple[Call, Line]] = {}
    for call in exports(model):
        for row in (row for row in call.rows if row.get("group") and not row["left"]):
            posts = {member["name"]: member["admin"] for member in row["members"]}
            view = {"title": row["title"], "admins": posts}
            other, theirs = first.setdefault(row["chat"], (call, view))
            if not v.holds("G5", view == theirs and any(posts.values())):
                v.broken("G5", f"{call} has {view}, and {other} has {theirs}")
            for name, is_admin in posts.items():
                wanted = model.admins[row["chat"], name].during(call.start, call.end)
                is_known = model.is_member(name, row["chat"], call.start, call.end)
                if is_known and not v.holds("G5", wanted in (None, is_admin)):
                    v.broken("G5", f"{call} has admin: {is_admin} for {name} in {row['chat']}")


CHECKS = [rights, one_view]
