"""Work leaves the nodes whose links lag, and comes back."""

import contextlib
from pathlib import Path

import pytest
from harness import MOEHUB, completion, wait_until
from slow_links import SlowLinks


@contextlib.contextmanager
def slow_links(cluster, names):
    with SlowLinks(Path(MOEHUB).with_name("delay_relay"), cluster.dir / "cluster.toml", names) as links:
        cluster.stop()
        for node in cluster.nodes:
            node.argv = links.reroute(node.name, node.argv)
            node.restart()
        cluster.wait_calm()
        wait_until(cluster.gateway.healthy)
        yield links


def streams_on(node):
    return next(entry["streams"] for entry in node.status()["nodes"] if entry["name"] == node.name)


@pytest.mark.parametrize("entrance", ["gateway", "c1"])
def test_a_lagging_coordinator_says_so_and_hands_its_streams_over(start_cluster, entrance):
    cluster = start_cluster("--gateway", rtt_ms=4)
    laggard = cluster.node("c1")
    with slow_links(cluster, ["c1"]) as links:
        bodies, responses = [], []

        def add_stream():
            bodies.append(completion(len(bodies), max_tokens=1200))
            responses.append(cluster.node(entrance).stream(bodies[-1]))
            return len(bodies)

        # A gateway is healthy before it has heard that every coordinator serves, and uses only those that do.
        wait_until(lambda: add_stream() >= 6 and streams_on(laggard) > 0)
        links.lag(["c1"], 15)
        wait_until(lambda: not laggard.healthy())
        assert "far slower" in laggard.get("/health").text()
        assert laggard.status()["health"] | {"reason": ""} == {"serving": True, "lagging": True, "reason": ""}
        wait_until(lambda: any("links lag" in it["reason"] for it in cluster.node("c0").status()["slow"]))
        for response, expected in zip(responses, cluster.reference(bodies), strict=True):
            response.read()
            assert response.tokens == expected["token_ids"]
        moves = "groups.coordinator_" if entrance == "gateway" else "groups.handed_to_a_quicker_peer"
        metrics = cluster.node(entrance).get("/metrics").text().splitlines()
        assert sum(float(line.split()[-1]) for line in metrics if moves in line) > 0

        links.lag([], 0)
        wait_until(laggard.healthy)


def test_new_streams_keep_to_the_near_group(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4)
    far = ["c0", "c1", "c2"]
    with slow_links(cluster, far) as links:

        def groups_of_new_streams():
            with contextlib.ExitStack() as stack:
                bodies = [completion(seed, max_tokens=2000) for seed in range(8)]
                streams = [
                    stack.enter_context(contextlib.closing(cluster.gateway.stream(it))) for it in bodies
                ]
                return {stream.stream_id[-32:-28] for stream in streams}

        links.lag(far, 15)
        wait_until(lambda: all(groups_of_new_streams() == {"0001"} for _ in range(3)))
        links.lag([], 0)
        wait_until(lambda: groups_of_new_streams() == {"0000", "0001"})
