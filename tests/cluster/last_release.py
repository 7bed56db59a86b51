"""Builds the release that rolls to this one from the repository's history, once on each machine."""

import fcntl
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import REPOSITORY

COMMIT = "24f9e9b8cf864689aed1e2ff1dd85b6f44a2a6ce"
FOLDER = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "moehub" / COMMIT


def build_program(sources, folder):
    """Keeps only the program and its libraries. The folder appears whole or not at all."""
    subprocess.run(["make", "moehub"], cwd=sources, check=True)
    draft = folder.with_suffix(".draft")
    shutil.copytree(sources / "build/lib", draft / "lib", dirs_exist_ok=True)
    for name in ("moehub", "delay_relay"):
        shutil.copy(sources / "build" / name, draft)
    draft.rename(folder)


def build_from_history():
    archive = subprocess.run(["git", "archive", COMMIT], cwd=REPOSITORY, stdout=subprocess.PIPE, check=False)
    assert archive.returncode == 0, "the last release is missing: `git fetch --unshallow` gets it"
    with tempfile.TemporaryDirectory() as sources:
        subprocess.run(["tar", "-x"], cwd=sources, input=archive.stdout, check=True)
        build_program(Path(sources), FOLDER)


def program():
    FOLDER.parent.mkdir(parents=True, exist_ok=True)
    with FOLDER.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not FOLDER.exists():
            build_from_history()
    return FOLDER / "moehub"


if __name__ == "__main__":
    print(program())
