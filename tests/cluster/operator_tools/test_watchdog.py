"""The units' watchdog, with the tests in systemd's place."""

import os
import signal
import socket
import struct
import uuid

import pytest
from harness import PATIENCE, completion

from operator_tools.test_units import GATEWAY, GatewayService, unit


class Watchdog(socket.socket):
    def __init__(self):
        super().__init__(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        name = f"moehub-test-{uuid.uuid4()}"
        self.bind("\0" + name)
        self.env = ["env", f"NOTIFY_SOCKET=@{name}", "WATCHDOG_USEC=1000000"]

    def next_feeder(self, timeout=PATIENCE):
        self.settimeout(timeout)
        try:
            message, [(_, _, sender)], *_ = self.recvmsg(64, socket.CMSG_SPACE(12))
        except TimeoutError:
            return None
        assert message == b"WATCHDOG=1"
        return struct.unpack("iii", sender)[0]

    def kill_when_unfed(self, service, pid):
        assert int(service["WatchdogSec"]) > 0 and service["Restart"] == "on-failure"
        assert any(self.next_feeder(timeout=1) is None for _ in range(1000))
        os.kill(pid, signal.Signals[service["WatchdogSignal"]])


@pytest.fixture
def watchdog():
    with Watchdog() as it:
        yield it


@pytest.fixture
def service(start_cluster, watchdog):
    service = GatewayService(start_cluster(coordinators=1, workers=2, rtt_ms=50))
    service.main.terminate()
    service.main.wait(PATIENCE)
    service.argv = watchdog.env + service.argv
    service.start()
    return service


def test_a_frozen_nodes_client_gets_a_broken_connection_and_resumes(start_cluster, watchdog):
    cluster = start_cluster(rtt_ms=10)
    node, body = cluster.coordinators[0], completion(1, max_tokens=200)
    node.argv = watchdog.env + node.argv
    node.restart()
    cluster.wait_calm()
    assert all(watchdog.next_feeder() == node.pid for _ in range(30))
    answer = node.stream(body).read(1)
    node.freeze()
    node.expected_alive = False
    watchdog.kill_when_unfed(unit("moehub@.service")["Service"], node.pid)
    assert answer.read().broken
    assert cluster.finish(answer) == cluster.expected(body)


def test_a_frozen_gateway_ends_with_its_main_process(service, watchdog):
    answer, feeder = service.open_answer(), watchdog.next_feeder()
    assert feeder == service.main.pid or GATEWAY["NotifyAccess"] == "all"
    os.kill(feeder, signal.SIGSTOP)
    watchdog.kill_when_unfed(GATEWAY, service.main.pid)
    assert answer.read().broken


def test_a_gateway_that_was_left_behind_does_not_vouch_for_the_next(service, watchdog):
    answer = service.open_answer()
    assert watchdog.next_feeder()
    service.main.send_signal(signal.Signals[GATEWAY["RestartKillSignal"]])
    assert service.main.wait(PATIENCE) == 0
    assert any(watchdog.next_feeder(timeout=1) is None for _ in range(1000))
    assert service.cluster.coordinators[0].cancel(answer.stream_id).status == 200
    assert answer.read().error["code"] == "cancelled"
