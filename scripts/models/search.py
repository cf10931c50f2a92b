"""A search through every state of a small model."""

from __future__ import annotations

import sys
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

S = TypeVar("S", bound=Hashable)


@dataclass(frozen=True)
class Goal(Generic[S]):
    """From each state that `applies`, steps of these `actors` alone can lead to one that `is_met`."""

    failure: str
    actors: tuple[str, ...]
    applies: Callable[[S], bool]
    is_met: Callable[[S], bool]


class Model(Generic[S]):
    start: S
    goals: tuple[Goal[S], ...] = ()

    def steps(self, s: S) -> Iterator[tuple[str, S | str]]:
        """Each possible step, with the next state or the name of the check that it breaks."""
        raise NotImplementedError


def search(model: Model[S], wanted: str = "") -> tuple[int, list[str]]:
    """The count of states, and a shortest way to the `wanted` failure, or to any if none is named."""
    came: dict[S, tuple[S, str] | None] = {model.start: None}
    sources: dict[S, list[tuple[S, str]]] = defaultdict(list)

    def trace(state: S, *end: str) -> tuple[int, list[str]]:
        way = list(end)
        while link := came[state]:
            state = link[0]
            way.insert(0, link[1])
        return len(came), way

    actors = tuple(actor for goal in model.goals for actor in goal.actors)
    queue = deque([model.start])
    while queue:
        state = queue.popleft()
        for label, after in model.steps(state):
            if isinstance(after, str):
                if wanted in ("", after):
                    return trace(state, label, after)
                continue
            if label.startswith(actors):
                sources[after].append((state, label))
            if after not in came:
                came[after] = (state, label)
                queue.append(after)
    for goal in (it for it in model.goals if wanted in ("", it.failure)):
        able = set(filter(goal.is_met, came))
        queue.extend(able)
        while queue:
            for source, label in sources[queue.popleft()]:
                if source not in able and label.startswith(goal.actors):
                    able.add(source)
                    queue.append(source)
        for state in came:
            if state not in able and goal.applies(state):
                return trace(state, goal.failure)
    return len(came), []


def check(name: str, build: Callable[[str], Model[S]], rules: list[tuple[int, str, str]]) -> bool:
    states, way = search(build(""))
    print(f"{name}: {states:,} states, {' / '.join(way) or 'all checks hold'}", flush=True)
    is_good = not way
    for number, rule, failure in rules:
        _, way = search(build(rule), failure)
        print(f"  rule {number} without '{rule}': {failure if way else 'NO FAILURE'}")
        if "-v" in sys.argv:
            print("".join(f"      {step}\n" for step in way[:-1]), end="")
        is_good &= bool(way)
    return is_good
