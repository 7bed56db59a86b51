"""The systemd units, with the tests doing what systemd would."""

import configparser
import shlex
import signal
import subprocess

import pytest
from harness import MOEHUB, PATIENCE, REPOSITORY, Node, completion, free_port, wait_until


def unit(name):
    parser = configparser.ConfigParser(interpolation=None, strict=False)
    assert parser.read(REPOSITORY / "deploy" / name)
    return parser


GATEWAY = unit("moehub-gateway.service")["Service"]


class GatewayService:
    def __init__(self, cluster):
        self.cluster, address = cluster, f"127.0.0.1:{free_port()}"
        line = GATEWAY["ExecStart"].replace("/etc/moehub", str(cluster.dir))
        self.argv = [MOEHUB, *shlex.split(line.replace("$OPTIONS", f"--listen {address}"))[1:]]
        entry = {"name": "gateway", "role": "gateway", "pid": 0, "argv": self.argv, "data_dir": cluster.dir}
        self.port = Node(cluster, entry | {"url": f"http://{address}"})
        self.start()

    def start(self):
        self.main = self.cluster.spawn(self.argv, "gateway")
        wait_until(self.port.healthy, "the gateway")

    def open_answer(self):
        """It stays open until it is cancelled, since it would take minutes."""
        return self.port.stream(completion(1, max_tokens=3000)).read(1)


@pytest.fixture
def service(start_cluster):
    return GatewayService(start_cluster(coordinators=1, workers=2, rtt_ms=50))


def test_a_restarted_gateway_serves_while_its_old_answers_go_on(service):
    answer = service.open_answer()
    assert GATEWAY.get("KillMode") == "process"
    service.main.send_signal(signal.Signals[GATEWAY["RestartKillSignal"]])
    assert service.main.wait(PATIENCE) == 0
    service.start()
    assert service.port.cancel(answer.stream_id).status == 200
    assert answer.read().error["code"] == "cancelled"


def test_a_stopped_gateway_waits_for_its_answers(service):
    answer = service.open_answer()
    service.main.terminate()
    wait_until(lambda: not service.port.healthy(), "the port to be free")
    answer.read(len(answer.tokens) + 5)
    assert service.main.poll() is None
    assert service.cluster.coordinators[0].cancel(answer.stream_id).status == 200
    assert answer.read().error["code"] == "cancelled"
    assert service.main.wait(PATIENCE) == 0


def test_a_killed_gateway_leaves_nothing_behind(service):
    answer = service.open_answer()
    service.main.kill()
    assert answer.read().broken


def test_a_node_starts_after_a_unit_that_waits_for_the_clock():
    node = unit("moehub@.service")["Unit"]
    (name,) = (name for name in node["Wants"].split() if name.endswith(".service"))
    assert name in node["After"].split()
    assert name in (REPOSITORY / "cmake/package.cmake").read_text()
    waiter = unit(name)["Service"]
    assert waiter["Type"] == "oneshot" and "systemd-time-wait-sync" in waiter["ExecStart"]


def test_a_wait_that_an_operator_ended_does_not_begin_again_before_the_next_boot():
    waiter = unit("moehub-clock.service")
    mark = waiter["Service"]["ExecStopPost"].split()[-1]
    assert mark.startswith("%t/") and waiter["Unit"]["ConditionPathExists"] == f"!{mark}"


def boot(folder, outcome):
    """The wait prints its limit, and ends with that outcome."""
    command = unit("moehub-clock.service")["Service"]["ExecStart"].replace("$$", "$")
    assert command.startswith("/bin/sh -c ")
    stand_in = f'timeout() {{ printf "$1"; {outcome}; }}; '
    argv = ["sh", "-c", stand_in + shlex.split(command)[-1]]
    return subprocess.run(argv, cwd=folder, text=True, capture_output=True, check=True)


def test_a_host_that_has_ever_set_its_clock_waits_for_it_without_a_limit(tmp_path):
    boots = [boot(tmp_path, outcome) for outcome in ("true", "true", "false")]
    assert [one.stdout for one in boots] == ["120", "0", "0"]
    assert not boots[0].stderr


def test_a_host_that_has_never_set_its_clock_starts_its_nodes_with_a_warning(tmp_path):
    """It may have no time server."""
    for _ in range(2):
        timed_out = boot(tmp_path, "false")
        assert timed_out.stdout == "120" and timed_out.stderr.startswith("<4>the clock was never set")
    assert "moehub-clock" not in unit("moehub@.service")["Unit"].get("Requires", "")
