"""An erasure cannot reach a coordinator that is cut off, so that holds back what it has."""

import contextlib
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness import free_port, wait_until
from steady_pace.test_bounds import SCORED, rest_of, send, status_of


def test_a_reader_that_is_behind_at_a_cut_off_coordinator_gets_no_more(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    cut_off, *others = cluster.coordinators
    stream_id = cut_off.post("/v1/responses", SCORED).stream_id
    with contextlib.ExitStack() as sockets:
        client = send(sockets, cut_off, cluster.api_key, "GET", f"/v1/streams/{stream_id}")
        assert status_of(client) == 200
        # The others send nothing to a peer that has been silent for half a second.
        cut_off.freeze()
        time.sleep(2)
        wait_until(
            lambda: others[0].request("DELETE", f"/v1/streams/{stream_id}").status == 200, "the erasure"
        )
        for node in others:
            node.kill()
        cut_off.wake()
        wait_until(lambda: not cut_off.healthy(), "it to notice")
        assert len(rest_of(client)) < 1 << 20


def test_a_reader_that_is_behind_gets_the_rest_when_the_majority_is_back(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    node, *others = cluster.coordinators
    path = f"/v1/streams/{node.post('/v1/responses', SCORED).stream_id}"
    with contextlib.ExitStack() as sockets:
        whole, paused = (send(sockets, node, cluster.api_key, "GET", path) for _ in range(2))
        assert status_of(whole) == status_of(paused) == 200
        expected = len(rest_of(whole))
        for peer in others:
            peer.freeze()
        time.sleep(2)
        with ThreadPoolExecutor(1) as pool:
            rest = pool.submit(rest_of, paused)
            time.sleep(0.5)
            for peer in others:
                peer.wake()
            assert len(rest.result()) > 0.99 * expected > 1 << 20


def test_a_gateway_that_reaches_one_coordinator_serves_a_reader_that_is_behind(start_cluster):
    cluster = start_cluster("--keys", "--gateway", workers=2)
    gateway = cluster.gateway
    path = f"/v1/streams/{cluster.coordinators[0].post('/v1/responses', SCORED).stream_id}"
    text = (cluster.dir / "cluster.toml").read_text()
    with contextlib.ExitStack() as sockets:
        for node in tomllib.loads(text)["node"]:
            if node["name"] in ("c1", "c2"):
                text = text.replace(node["link"], f"127.0.0.1:{free_port()}")
        gateway.kill()
        (cluster.dir / "one-link.toml").write_text(text)
        gateway.argv[gateway.argv.index("--config") + 1] = str(cluster.dir / "one-link.toml")
        gateway.restart()
        wait_until(gateway.healthy, "the gateway")
        expected = len(rest_of(send(sockets, cluster.coordinators[0], cluster.api_key, "GET", path)))
        slow = send(sockets, gateway, cluster.api_key, "GET", path)
        assert status_of(slow) == 200
        time.sleep(2.5)
        assert len(rest_of(slow)) > 0.99 * expected > 1 << 20
