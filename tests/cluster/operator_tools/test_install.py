"""The installed program, away from the build folder."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, REPOSITORY


def run(*argv, **options):
    return subprocess.check_output(list(map(str, argv)), text=True, timeout=5 * PATIENCE, **options)


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("install")
    run("cmake", "--install", Path(MOEHUB).parent, "--prefix", folder / "first")
    return (folder / "first").rename(folder / "moved") / "bin/moehub"


def test_it_needs_only_libc_and_openssl_from_the_host(installed):
    libraries = re.findall(r"(\S+) => (\S+)", run("ldd", installed))
    from_host = {
        name for name, path in libraries if not Path(path).resolve().is_relative_to(installed.parents[1])
    }
    assert from_host == {"libc.so.6", "libm.so.6", "libssl.so.3", "libcrypto.so.3"}


def test_the_demo_scales_down_and_checks_its_answers(installed):
    one_core = min(os.sched_getaffinity(0))
    short_run = ["--requests", 4, "--prompt-tokens", 10, "--max-tokens", 10, "--json"]
    output = run(
        "taskset", "--cpu-list", one_core, REPOSITORY / "bench/demo.py", installed, *short_run, cwd="/"
    )
    assert "scaled down from 400 users to 25" in output
    report = json.loads(output.splitlines()[-1])
    assert (report["completed"], report["checked_answers"], report["violations"]) == (4, 2, 0)
