"""Judges revocations and the audit log."""

from check.soak.judge.model import Model
from check.soak.judge.verdicts import Verdicts


def revocations(model: Model, v: Verdicts) -> None:
    for revoked in model.record.noted("revoked"):
        for order in model.record.noted("order"):
            is_late = order["operator"] == revoked["operator"] and order["begin"] > revoked["t"]
            if is_late and not v.holds("O11", order["code"] != 0):
                when = f"at {order['t']:.1f} s, though revoked at {revoked['t']:.1f} s"
                v.broken("O11", f"{order['operator']} was obeyed {when}")


def audits(model: Model, v: Verdicts) -> None:
    obeyed = [order for order in model.record.noted("order") if order["code"] == 0]
    acts = [(o["t"], o["operator"], f"resumes the node {o['node']}") for o in obeyed]
    for note in model.record.noted("revoked"):
        acts.append((note["t"], "founder", f"revokes the operator {note['operator']}"))
    for audit in model.record.noted("audit"):
        logged = {(line["operator"], line["act"]) for line in audit["lines"]}
        for at, name, act in acts:
            if at < audit["t"] and not v.holds("O12", (name, act) in logged):
                v.broken("O12", f"the log of {audit['t']:.1f} s does not say that {name} {act}")


CHECKS = [revocations, audits]
