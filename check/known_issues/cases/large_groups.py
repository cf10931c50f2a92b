"""Large groups on thin lines. Group and line are both scaled down, so that the set-up is short."""

from concurrent.futures import ThreadPoolExecutor

from check.known_issues.case import expect
from check.known_issues.lines import ThinLine, Way
from check.known_issues.scene import Scene, port_of


def _found_behind_line(scene: Scene, way: Way, bytes_per_s: int) -> ThinLine:
    scene.found()
    line = ThinLine(port_of("n1"), scene.move(scene.nodes[0]), way, bytes_per_s)
    scene.start_nodes()
    scene.sign_up("ada", "bo")
    return line


def _crowd(scene: Scene, count: int) -> list[str]:
    names = [scene.fresh("user") for _ in range(count)]
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(scene.sign_up, names))
    return [f"@{name}" for name in names]


def a_large_groups_key_leaves_a_slow_line(scene: Scene) -> None:
    """A member has rotated, so Bo must upload a key for everyone. The control has a tenth of them.

    It stands for 1,000 members at 256 kbit/s.
    """
    line = _found_behind_line(scene, "up", 4000)
    others = _crowd(scene, 15 if scene.is_control else 150)
    group = scene.run("ada", "group", "create", "club", "@bo", *others).last["chat"]
    scene.run("bo", "sync")
    scene.run("bo", "send", group, "hello")
    scene.run(others[0].removeprefix("@"), "rotate")
    line.is_slow, codes = True, list[int | None]()
    while len(codes) < 4 and 0 not in codes:
        codes.append(scene.attempt("bo", "send", group, "try").code)
    line.takes_new = False
    texts = [it.get("text") for it in scene.run("ada", "sync").lines]
    expect("try" in texts, f"`send` exited {codes}, though the line carried {line.carried} bytes")


def a_long_history_of_changes_passes_a_slow_line(scene: Scene) -> None:
    """A new member repeats `sync`. The control has a tenth of the changes.

    It stands for 4 MB of changes at 2 Mbit/s.
    """
    line = _found_behind_line(scene, "down", 12_000)
    others = _crowd(scene, 100)
    scene.sign_up("cy")
    group = scene.run("ada", "group", "create", "club", "@bo").last["chat"]
    scene.run("bo", "send", group, "hello")
    watch = scene.watch("ada")
    for _ in range(3 if scene.is_control else 30):
        scene.run("ada", "group", "add", group, *others)
        scene.run("ada", "group", "remove", group, *others)
    watch.process.terminate()
    watch.process.wait()
    scene.run("ada", "group", "add", group, "@cy")
    scene.run("ada", "send", group, "welcome")
    scene.run("ada", "send", "@cy", "only for you")
    line.is_slow, codes, shown = True, list[int | None](), list[str]()
    while len(codes) < 5 and 0 not in codes:
        ran = scene.attempt("cy", "sync")
        codes.append(ran.code)
        shown += [it["text"] for it in ran.lines if "text" in it]
    told = f"`sync` exited {codes} after fetching {line.carried} bytes, and showed {shown}"
    expect(shown == ["welcome", "only for you"], told)
