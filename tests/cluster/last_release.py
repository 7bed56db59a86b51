"""Builds the releases that roll to this one from the repository's history."""

import subprocess

import pytest
from harness import REPOSITORY

# The last with an earlier format of the store, and the last with this one's.
COMMIT = "6c27d0acf7131c76cdde38e8dd1d81f04c0f1fe8"
PATCHED_COMMIT = "2c14c8cc92699af29408ca0aeb87157a2acd4de6"


def build(tmp_path_factory, commit=COMMIT):
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=REPOSITORY).returncode:
        pytest.skip("that release is not in this checkout's history: `git fetch --unshallow` gets it")
    folder = tmp_path_factory.getbasetemp() / commit
    if not folder.exists():
        folder.mkdir()
        sources = subprocess.check_output(["git", "archive", commit], cwd=REPOSITORY)
        subprocess.run(["tar", "-x"], cwd=folder, input=sources, check=True)
    subprocess.run(["make", "moehub"], cwd=folder, check=True)
    return folder / "build/moehub"
