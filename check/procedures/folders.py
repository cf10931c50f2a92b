"""Copies folders, and puts them back without making them anew."""

import shutil
from pathlib import Path


def copy(source: Path, target: Path) -> Path:
    """A running command's drafts may vanish meanwhile, so they are left out."""

    def copy_if_there(old: str, new: str) -> None:
        try:
            shutil.copy2(old, new)
        except FileNotFoundError:
            return

    shutil.copytree(source, target, symlinks=True, copy_function=copy_if_there)
    return target


def put_back(folder: Path, earlier: Path) -> None:
    """Whatever has not changed keeps its inode, by which the program knows an original."""
    for path in folder.iterdir():
        if (earlier / path.name).exists() or path.is_symlink():
            continue
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    for old in earlier.iterdir():
        path = folder / old.name
        if old.is_symlink():
            continue
        if old.is_dir():
            path.mkdir(exist_ok=True)
            put_back(path, old)
        elif not path.exists() or path.read_bytes() != old.read_bytes():
            shutil.copy2(old, path)
