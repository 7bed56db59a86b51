"""Machines of a test's own: each has its own network, processes and disk, and a real sshd.

They reach only each other. A machine's first process waits for a pipe from the test, and all else ends with
it, so nothing outlives the test, even if that is killed. Their disks are overlays in memory.
"""

import contextlib
import fcntl
import os
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE, SANITIZED, wait_until

needs_machines = pytest.mark.skipif(
    SANITIZED
    or subprocess.run(["unshare", "-nmpf", "true"], capture_output=True, check=False).returncode != 0,
    reason="it needs root, and a build that can be shipped",
)

PATH = "/usr/sbin:/usr/bin"
# $1 is an empty folder, $2 has the keys, $3 is the stand-in for systemd, and $4 the machine's name.
BOOT = r"""
set -e
mount -t tmpfs disk "$1"
for folder in usr etc var; do
  mkdir "$1/$folder" "$1/$folder.work"
  mount -t overlay disk -o "lowerdir=/$folder,upperdir=$1/$folder,workdir=$1/$folder.work" "/$folder"
done
rm -rf /etc/moehub /var/lib/moehub /usr/bin/moehub /usr/local/bin/moehub /etc/ssh/ssh_config.d /etc/hosts
rm -f /usr/bin/systemctl /usr/bin/journalctl
install "$3" /usr/bin/systemctl
ln -s systemctl /usr/bin/journalctl
cp -r "$2" /etc/ssh/keys
for folder in /run /srv /home /dev/shm; do mount -t tmpfs -o mode=755 disk $folder; done
chmod 1777 /dev/shm
mkdir /run/units /run/sshd
hostname "$4"
echo "127.0.0.1 localhost $4" > /etc/hosts
ip link set lo up

useradd --create-home --password '*' moehub-ops
echo 'moehub-ops ALL=(ALL) NOPASSWD: ALL' > /etc/sudoers.d/moehub-ops
install -d -o moehub-ops -m 700 ~moehub-ops/.ssh
install -o moehub-ops -m 600 /etc/ssh/keys/user ~moehub-ops/.ssh/id_ed25519
install -o moehub-ops -m 600 /etc/ssh/keys/user.pub ~moehub-ops/.ssh/authorized_keys
echo "* $(cat /etc/ssh/keys/host.pub)" > ~moehub-ops/.ssh/known_hosts
echo 'echo Welcome to a machine with a talkative login script' > ~moehub-ops/.ssh/rc
/usr/sbin/sshd -f /dev/null -h /etc/ssh/keys/host -E /run/sshd.log
until [ -s /run/sshd.pid ]; do sleep 0.02; done
echo booted
read -r _
"""


class Machine:
    def __init__(self, folder, number):
        self.address = f"10.64.0.{number}"
        disk = folder / f"disk{number}"
        disk.mkdir()
        argv = [
            "unshare",
            "--net",
            "--mount",
            "--uts",
            "--ipc",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
        ]
        argv += [
            "bash",
            "-c",
            BOOT,
            "-",
            disk,
            folder / "keys",
            Path(__file__).with_name("systemctl_stand_in.py"),
        ]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._boot = subprocess.Popen([*argv, f"host{number}"], env={"PATH": PATH}, text=True, **pipes)
        self.pid = self._boot.pid

    def wait_until_booted(self):
        assert self._boot.stdout.readline() == "booted\n"

    def power_off(self):
        self._boot.communicate(timeout=PATIENCE)

    def on_its_network(self, *argv):
        """The argv that runs a program of the test's there."""
        return ["nsenter", f"--target={self.pid}", "--net", *map(str, argv)]

    def argv(self, *argv, user="root"):
        enter = ["--mount", "--uts", "--ipc", f"--pid=/proc/{self.pid}/ns/pid_for_children"]
        become = ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups"]
        settings = ["env", "-i", "--chdir=/home/moehub-ops", "HOME=/home/moehub-ops", f"PATH={PATH}"]
        return self.on_its_network(*enter, *become, *settings, *argv)

    def run(self, *argv, user="root", check=True):
        options = {"capture_output": True, "text": True, "stdin": subprocess.DEVNULL, "timeout": 5 * PATIENCE}
        done = subprocess.run(self.argv(*argv, user=user), check=False, **options)
        assert not check or done.returncode == 0, f"{argv}\n{done.stdout}\n{done.stderr}"
        return done

    def path(self, path):
        """One of its files, as the test can open it."""
        return Path(f"/proc/{self.pid}/root") / str(path).lstrip("/")

    @contextlib.contextmanager
    def stalling(self, node):
        """Meanwhile a stop or restart of that node waits."""
        with self.path(f"/run/units/lock.moehub@{node}").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def stop_sshd(self):
        self.run("sh", "-c", "kill $(cat /run/sshd.pid)")
        wait_until(lambda: not self.path("/run/sshd.pid").exists(), "sshd to end")

    def start_sshd(self):
        self.run("/usr/sbin/sshd", "-f", os.devnull, "-h", "/etc/ssh/keys/host", "-E", "/run/sshd.log")
        wait_until(self.path("/run/sshd.pid").exists, "sshd to listen")


class Machines(list):
    """As a context manager. The first has the switch."""

    def __init__(self, folder, count):
        self._folder, self._count, self._events_seen = folder, count, 0

    def __enter__(self):
        (self._folder / "keys").mkdir()
        for name in ("host", "user"):
            subprocess.run(
                ["ssh-keygen", "-qN", "", "-t", "ed25519", "-f", self._folder / "keys" / name], check=True
            )
        self.extend(Machine(self._folder, number + 1) for number in range(self._count))
        try:
            for machine in self:
                machine.wait_until_booted()
                self._plug_in(machine)
        except BaseException:
            self._power_off()
            raise
        return self

    def _plug_in(self, machine):
        def ip(where, words):
            subprocess.run(where.on_its_network("ip", *words.split()), env={"PATH": PATH}, check=True)

        if machine is self[0]:
            ip(machine, "link add name switch up type bridge")
        ip(
            self[0],
            f"link add name port{machine.pid} master switch up type veth peer name eth0 netns {machine.pid}",
        )
        ip(machine, f"address add {machine.address}/24 dev eth0")
        ip(machine, "link set eth0 up")

    def _power_off(self):
        for machine in self:
            machine.power_off()

    def __exit__(self, *_):
        for machine in self:
            for log in sorted(machine.path("/run/units").glob("*.log")):
                print(f"--- {machine.address} {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
        self._power_off()

    def new_events(self):
        """What systemd has done on any of them since the last call, in order, such as "stop w0"."""
        files = [machine.path("/run/units/events") for machine in self]
        lines = [line.split() for file in files if file.exists() for line in file.read_text().splitlines()]
        events = [
            f"{what} {unit[len('moehub@') :]}" for _, what, unit in sorted(lines, key=lambda it: float(it[0]))
        ]
        seen, self._events_seen = self._events_seen, len(events)
        return events[seen:]
