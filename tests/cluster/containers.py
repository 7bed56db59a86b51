"""Runs programs with mounts of their own."""

import pytest
from harness import MOEHUB, moehub

needs_mounts = pytest.mark.skipif(
    moehub("-Urm", "true", program="unshare", check=False).returncode != 0, reason="no user namespaces"
)


def in_container(mounts, *argv):
    """The argv that runs `argv` after the shell command `mounts`."""
    return ["unshare", "-Urm", "sh", "-c", f'{mounts} && exec "$@"', "-", *map(str, argv)]


def run_in_container(mounts, *arguments):
    program, *rest = in_container(mounts, MOEHUB, *arguments)
    return moehub(*rest, program=program, check=False)
