#!/usr/bin/env python3
"""Fails if a Markdown page links to a file or a heading that does not exist."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LINK = re.compile(r"\]\(([^)\s]+)\)")


def links(page: Path) -> list[str]:
    return [link for link in LINK.findall(page.read_text()) if "://" not in link]


def target(page: Path, link: str) -> Path:
    path = link.partition("#")[0]
    return (page.parent / path).resolve() if path else page


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", LINK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(page: Path, link: str) -> bool:
    file, anchor = target(page, link), link.partition("#")[2]
    return not file.exists() or (bool(anchor) and anchor not in anchors(file))


def tracked(*patterns: str | Path) -> list[Path]:
    names = subprocess.check_output(["git", "ls-files", *patterns], cwd=ROOT, text=True)
    return [ROOT / name for name in names.splitlines()]


def manual() -> set[Path]:
    """The README, and every file that its links lead to, at any remove."""
    found: set[Path] = set()
    waiting = [ROOT / "README.md"]
    while waiting:
        file = waiting.pop()
        if file.is_dir():
            waiting += tracked(file)
        elif file not in found:
            found.add(file)
            if file.suffix == ".md":
                waiting += [target(file, link) for link in links(file)]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", nargs="?", type=Path, help="check this, and not the repository")
    parser.add_argument("--list-manual", action="store_true", help="print the manual's files")
    args = parser.parse_args()
    if args.list_manual:
        print(*sorted(file.relative_to(ROOT) for file in manual()), sep="\n")
        return
    pages = args.folder.rglob("*.md") if args.folder else tracked("*.md")
    broken = [
        f"{page}: broken link to {link}"
        for page in pages
        for link in links(page)
        if is_broken(page, link)
    ]
    if broken:
        sys.exit("\n".join(broken))


if __name__ == "__main__":
    main()
