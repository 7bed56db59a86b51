#!/usr/bin/python3 -S
"""As much of systemctl and journalctl as `moehub deploy` uses, for the hosts of machines.py.

It runs each unit's own ExecStart as its User, and stops it with its signals. A real systemd would need
control groups of the machine that runs the tests.
"""

import fcntl
import os
import pwd
import signal
import sys
import time
from pathlib import Path

STATE = "/run/units"


def read(path, default=""):
    try:
        return Path(path).read_text()
    except OSError:
        return default


def settings_of(unit):
    template, _, instance = unit.partition("@")
    text = read(f"/usr/lib/systemd/system/{template}{'@' * bool(instance)}.service")
    assert text, f"Unit {unit}.service not found."
    return dict(line.split("=", 1) for line in text.replace("%i", instance).splitlines() if "=" in line)


def pid_of(unit):
    pid = int(read(f"{STATE}/{unit}.pid") or 0)
    fields = read(f"/proc/{pid}/stat").rpartition(")")[2].split()
    return pid if fields and (fields[0] != "Z" or int(fields[17]) > 1) else 0


def note(event, unit):
    with Path(STATE, "events").open("a") as events:
        events.write(f"{time.monotonic()} {event} {unit}\n")


def stop(unit, how=signal.SIGTERM):
    if pid := pid_of(unit):
        note("stop", unit)
        try:
            os.kill(pid, how)
        except ProcessLookupError:
            return
    while pid_of(unit):
        time.sleep(0.02)


def start(unit):
    settings = settings_of(unit)
    options = settings.get("Environment", "").strip('"').removeprefix("OPTIONS=")
    argv = settings["ExecStart"].replace("$OPTIONS", options).split()
    user = pwd.getpwnam(settings["User"])
    log = os.open(f"{STATE}/{unit}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    has_started, closed_by_exec = os.pipe()
    if not (pid := os.fork()):
        os.setsid()
        for descriptor, target in enumerate((os.open(os.devnull, os.O_RDONLY), log, log)):
            os.dup2(target, descriptor)
        os.setgroups([])
        os.setgid(user.pw_gid)
        os.setuid(user.pw_uid)
        os.execve(f"/usr/bin/{argv[0]}", argv, {})
    os.close(closed_by_exec)
    os.read(has_started, 1)
    Path(STATE, f"{unit}.pid").write_text(str(pid))
    note("start", unit)


def main():
    words = [word for word in sys.argv[1:] if not word.startswith("--")]
    verb, unit = words[0], words[-1].removesuffix(".service")
    mark = Path(STATE, f"{unit}.enabled")
    # Like systemd, it runs one job of a unit at a time.
    if verb in ("disable", "restart", "kill", "stop"):
        fcntl.flock(os.open(f"{STATE}/lock.{unit}", os.O_CREAT), fcntl.LOCK_EX)
    if sys.argv[0].endswith("journalctl"):
        print(*read(f"{STATE}/{unit}.log").splitlines()[-10:], sep="\n")
    elif verb == "list-units":
        for name in sorted({file.stem for file in Path(STATE).glob("moehub*")}):
            print(f"{name}.service loaded")
    elif verb == "list-jobs":
        print(read(f"{STATE}/jobs"))
    elif verb == "show":
        print(pid_of(unit))
    elif verb == "is-enabled":
        sys.exit(not mark.exists())
    elif verb == "enable":
        settings_of(unit)
        mark.touch()
    elif verb == "disable":
        mark.unlink()
        stop(unit)
    elif verb == "restart":
        stop(unit, signal.Signals[settings_of(unit).get("RestartKillSignal", "SIGTERM")])
        start(unit)
    elif verb == "kill":
        stop(unit, signal.Signals["SIG" + sys.argv[2].removeprefix("--signal=")])
    elif verb == "stop":
        stop(unit)
    else:
        sys.exit(f"the stand-in has no {verb}")


main()
