"""Builds the last release from the repository's history."""

import subprocess

from harness import REPOSITORY

COMMIT = "6c27d0acf7131c76cdde38e8dd1d81f04c0f1fe8"


def is_in_history():
    return subprocess.run(["git", "cat-file", "-e", COMMIT], cwd=REPOSITORY).returncode == 0


def build_in(folder):
    sources = subprocess.check_output(["git", "archive", COMMIT], cwd=REPOSITORY)
    subprocess.run(["tar", "-x"], cwd=folder, input=sources, check=True)
    subprocess.run(["make", "moehub"], cwd=folder, check=True)
    return folder / "build/moehub"
