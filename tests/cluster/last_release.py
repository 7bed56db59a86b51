"""Builds the release that rolls to this one from the repository's history."""

import subprocess

import pytest
from harness import REPOSITORY

COMMIT = "4f246f8c74366c0208f4597266886aac5e10e7c1"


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
