#!/usr/bin/env python3
"""A released cluster with lanes, named operators, a follower and a bucket that has its old history.

`write PROGRAM` has a release store one, once. `check PROGRAM` opens each of them with today's
program: from its nodes' disks, from its bucket, and from its follower's folder.
It needs `minio` and `curl`. The keys in the archives protect nothing else.
"""

import argparse
import json
import os
import random
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from rig import NODES, Line, Rig, release_of, wait_until

FIXTURES = Path(__file__).resolve().parent.parent / "crates/cli/tests/released"
# The nodes' data holds the bucket's URL, so every run needs this very address.
HOST, S3_PORT = "127.0.6.1", 19_000
SITES = [f"{node}={HOST}:{19_000 + 10 * number}" for number, node in enumerate(NODES, 1)]
BUCKET = f"http://{HOST}:{S3_PORT}/chat"
KEY_ID, SECRET = "fixture", "protects-nothing"


def ask_bucket(path: str, *args: str) -> bytes:
    signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY_ID}:{SECRET}"]
    unhashed = ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    curl = ["curl", "--silent", "--fail", "--noproxy", "*", *signing, *unhashed]
    return subprocess.check_output([*curl, *args, f"{BUCKET}{path}"])


def succeeds(act: Callable[[], object]) -> bool:
    with suppress(OSError, subprocess.CalledProcessError):
        act()
        return True
    return False


@contextmanager
def staged(program: Path) -> Iterator[Rig]:
    """An empty folder and an empty bucket, once no other run has the address."""
    with socket.socket(type=socket.SOCK_DGRAM) as claim, tempfile.TemporaryDirectory() as folder:
        wait_until("the address is free", lambda: succeeds(lambda: claim.bind((HOST, S3_PORT))))
        store, root = Path(folder, "store"), Path(folder, "root")
        (store / "chat").mkdir(parents=True)
        root.mkdir()
        env = {"PATH": os.environ["PATH"], "HOME": folder}
        env |= {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET}
        # It would otherwise call its makers, and listen on every interface.
        env |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        serve = ["minio", "server", "--quiet", "--address", f"{HOST}:{S3_PORT}", str(store)]
        with subprocess.Popen(serve, env=env, stdout=subprocess.DEVNULL) as minio:
            try:
                wait_until("MinIO serves", lambda: succeeds(lambda: ask_bucket("?list-type=2")))
                with closing(Rig(program, root)) as rig:
                    yield rig
            finally:
                minio.kill()


def must(rig: Rig, *args: str, folder: str = "operator") -> str:
    ran = rig.operate(*args, folder=folder)
    assert ran.returncode == 0, (args, ran.stdout, ran.stderr)
    return ran.stdout


def status(rig: Rig, part: str) -> Line:
    return json.loads(rig.operate("status", "--json").stdout).get(part) or {}


def give_new_machine(rig: Rig, node: str) -> None:
    """Every run has the same nodes, which would take another run's count of writes for their own."""
    folder = rig.cluster / node
    (folder / "machine.json").write_text(json.dumps({"machine": random.getrandbits(32)}))
    settings = folder / "node.toml"
    settings.write_text(f'faults = "machine.json"\n{settings.read_text()}')


def found(rig: Rig) -> None:
    rig.cluster.mkdir()
    must(rig, "init", "--open-signup", "--shards", "4", *SITES)
    shutil.copy(rig.cluster / "operator/cluster.json", rig.cluster)
    for node in NODES:
        rig.set_up(node)
        settings = rig.cluster / node / "node.toml"
        settings.write_text(f"lanes = 2\n{settings.read_text()}")
        # With these, even a little history leaves the disks.
        rig.tune(node, flush_every_ms=500, recent_history_bytes=0)
    rig.start(*NODES)
    rig.settle()
    rig.follow()
    wait_until("the ledger is whole", lambda: status(rig, "ledger").get("state") == "whole")


def tell_story(rig: Rig) -> Line:
    """Returns what a later program must find."""
    shares = rig.join("ada", "signup", "ada")["shares"]
    rig.join("bob", "signup", "bob")
    ada, texts = rig.home("ada"), [f"{n} {'marigold ' * 200}." for n in range(60)]
    ada.run("send", "@bob", "--lines", stdin="\n".join(texts))
    for name in ["kim", "lee"]:
        must(rig, "operator", "add", name, "--out", str(rig.cluster / f"operator-{name}"))
    (key := rig.root / "s3.key").write_text(f"{KEY_ID}\n{SECRET}\n")
    must(rig, "history", BUCKET, "--credentials", str(key), "--unsafe-keep-ms", "2000")
    wait_until("history has moved", lambda: status(rig, "old_history")["moved_bytes"] > 80_000)

    must(rig, "operator", "revoke", "lee")
    must(rig, "front", f"http://{HOST}:19100")
    must(rig, "front", f"http://{HOST}:19100", "--new-key")
    ada.run("device", "approve", rig.join("phone", "link", "ada", "--no-wait")["code"])
    rig.home("phone").run("sync")
    ada.run("device", "remove", "phone")
    (path := rig.root / "seeds.txt").write_text("sweet pea\n" * 500)
    file = ada.run("send", "@bob", "--file", str(path), "the order")[-1]["id"]
    rig.follow()
    rig.await_backup("bucket_backup")
    return {"shares": shares, "texts": [*texts, "the order"], "file": file}


def write(program: Path) -> None:
    archive = FIXTURES / f"bucket-{'.'.join(map(str, release_of(program)))}.tar.xz"
    assert not archive.exists(), f"{archive} must stay as it is"
    with staged(program) as rig:
        found(rig)
        expected = {**tell_story(rig), "follower": str(rig.backup)}
        rig.kill(*rig.processes)
        (rig.root / "expected.json").write_text(json.dumps(expected))
        listing = ask_bucket("?list-type=2").decode()
        assert "<IsTruncated>false" in listing
        for name in re.findall("<Key>(.*?)</Key>", listing):
            ask_bucket(f"/{name}", "--create-dirs", "--output", str(rig.root / "objects" / name))
        left_out = [f"--exclude={name}" for name in ["spare-*", "node.log", "*.out", "owner"]]
        tar = ["tar", *left_out, "--numeric-owner", "-cJf", str(archive), "-C", str(rig.root), "."]
        subprocess.run(tar, check=True)


def resume(rig: Rig, expected: Line) -> None:
    for node in NODES:
        give_new_machine(rig, node)
    rig.start(*NODES)
    # The nodes wait for the follower under the path that it had.
    retire = ["retire-backup", expected["follower"]]
    wait_until("the follower is retired", lambda: rig.operate(*retire).returncode == 0)
    rig.settle()
    rig.follow()
    rig.activate()


def restore(rig: Rig, backup: str) -> None:
    must(rig, "verify", backup)
    must(rig, "restore", backup, *SITES)
    for node in NODES:
        shutil.rmtree(rig.cluster / node)
        rig.set_up(node, *([] if backup == BUCKET else ["--backup", backup]))
        give_new_machine(rig, node)
    rig.start(*NODES)
    rig.settle()


def check_contents(rig: Rig, expected: Line) -> None:
    # First, so that no home has given anything back.
    rig.home("phone").run("send", "@bob", "from a removed device", codes=(3,))
    rig.join("recovered", "recover", stdin="\n".join(expected["shares"]))
    for home, chat in [(rig.home("recovered"), "@bob"), (rig.home("bob"), "@ada")]:
        home.run("sync", "--timeout", "60")
        assert [line["text"] for line in home.run("history", chat)] == expected["texts"]
    rig.home("bob").run("download", "@ada", expected["file"], "--to", str(rig.root / "got.txt"))
    assert (rig.root / "got.txt").read_text() == (rig.root / "seeds.txt").read_text()
    rig.home("bob").run("send", "@ada", "and it goes on")
    assert status(rig, "ledger")["state"] == "whole"
    assert "kim" in must(rig, "operator", "list", folder="operator-kim")
    assert rig.operate("operator", "list", folder="operator-lee").returncode != 0


WAYS: dict[str, Callable[[Rig, Line], None]] = {
    "its nodes' disks": resume,
    "its bucket": lambda rig, _: restore(rig, BUCKET),
    "its follower's folder": lambda rig, _: restore(rig, str(rig.backup)),
}


def check(program: Path) -> None:
    archives = sorted(FIXTURES.glob("bucket-*.tar.xz"))
    assert archives, "there are no fixtures"
    for archive in archives:
        for way, start in WAYS.items():
            with staged(program) as rig:
                subprocess.run(["tar", "-xJf", archive, "-C", rig.root], check=True)
                objects = rig.root / "objects"
                for path in filter(Path.is_file, objects.rglob("*")):
                    ask_bucket(f"/{path.relative_to(objects)}", "--upload-file", str(path))
                expected = json.loads((rig.root / "expected.json").read_text())
                start(rig, expected)
                check_contents(rig, expected)
            print(f"{archive.name} opens whole from {way}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("act", choices=["write", "check"])
    parser.add_argument("program", type=Path)
    args = parser.parse_args()
    (write if args.act == "write" else check)(args.program.resolve())
