#!/usr/bin/env python3
"""Shows that the fault checks can fail: plants each bug of bugs.toml in a scratch copy, and runs it."""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[2]
BUGS = tomllib.loads((HERE / "bugs.toml").read_text())


def planted(source: str, bug: dict) -> str:
    pattern = r"\s+".join(map(re.escape, bug["find"].split()))
    changed, count = re.subn(pattern, lambda _: bug["replace"], source)
    if count != 1:
        sys.exit(f"{bug['file']} has {count} places that match {bug['find']!r}; update bugs.toml")
    return changed


def build(copy: Path, target: str, jobs: int) -> Path:
    command = ["cmake", "--build", str(copy / "build"), "--parallel", str(jobs), "--target", target]
    built = subprocess.run(command, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(built.stdout)
    return copy / "build" / target


def chaos_failure(copy: Path, bug: dict, options: argparse.Namespace) -> tuple[int, str] | None:
    """What `moehub chaos` said with seed 1, if that names one of the rules."""
    run = [str(build(copy, "moehub", options.jobs)), "chaos", "--only", bug["chaos"], "--seed", "1"]
    run += ["--users", "20", "--patience", "40", "--dir", tempfile.mkdtemp(dir=copy)]
    run += bug.get("options", ["--faults", "60"])
    said = subprocess.run(run, capture_output=True, text=True).stderr
    found = re.search(rf"(?:{'|'.join(bug['rules'])}).*", said)
    return (1, found[0]) if found else None


def first_failure(copy: Path, bug: dict, options: argparse.Namespace) -> tuple[int, str] | None:
    """The first seed that is seen to break one of the rules, and what the simulator said."""
    jobs, rules = str(options.jobs), bug["rules"]
    run = [
        str(build(copy, "moehub_sim", options.jobs)),
        "--first",
        "1",
        "--seeds",
        str(options.seeds),
        "--jobs",
        jobs,
        "--max-failures",
        "3",
        *bug.get("options", []),
    ]
    with subprocess.Popen(run, stdout=subprocess.PIPE, text=True, process_group=0) as simulator:
        try:
            for line in simulator.stdout:
                if found := re.search(rf"--replay (\d+): ((?:{'|'.join(rules)}):.*)", line):
                    return int(found[1]), found[2]
        finally:
            os.killpg(simulator.pid, signal.SIGKILL)
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", action="append", choices=BUGS, help="plant this bug alone; repeatable")
    parser.add_argument("--seeds", type=int, default=100_000, help="give up on a bug after this many")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()

    missed = 0
    with tempfile.TemporaryDirectory(prefix="moehub-planted-") as scratch:
        copy = Path(scratch) / "moehub"
        shutil.copytree(REPOSITORY, copy, ignore=shutil.ignore_patterns(".*", "build", "build-*", "dist"))
        subprocess.run(
            ["cmake", "-G", "Ninja", "-S", copy, "-B", copy / "build"], check=True, stdout=subprocess.DEVNULL
        )
        for name in options.only or BUGS:
            file = copy / BUGS[name]["file"]
            sound = file.read_text()
            file.write_text(planted(sound, BUGS[name]))
            check = chaos_failure if "chaos" in BUGS[name] else first_failure
            failure = check(copy, BUGS[name], options)
            file.write_text(sound)
            missed += failure is None
            print(
                f"{name}: " + (f"caught by seed {failure[0]}: {failure[1]}" if failure else "MISSED"),
                flush=True,
            )
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
