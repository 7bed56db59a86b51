"""Any one rack or site of three can be lost, and the status names a loss that the group would not survive."""

import concurrent.futures
import tomllib

import pytest
from harness import completion, wait_until


@pytest.mark.parametrize(
    ("unit", "layout", "fault", "number"),
    [
        ("site", "spans", "kill", 0),
        ("site", "mixed", "freeze", 1),
        ("rack", "per-layer", "kill", 2),
        ("rack", "spans", "freeze", 0),
    ],
)
def test_no_stream_fails_and_every_answer_stays(start_cluster, unit, layout, fault, number):
    options = {f"{unit}s": 3, "layout": layout, "set": "workers.max_expert_share=3/8"}
    cluster = start_cluster("--gateway", groups=2, workers=12, rtt_ms=2, **options)
    gateway = cluster.gateway
    entries = tomllib.loads((cluster.dir / "cluster.toml").read_text())["node"]
    lost = [one["name"] for one in entries if f"{unit}{number}" in (one.get("site"), one.get("machine"))]
    assert len(lost) == 6

    def ask(seed, length):
        body = completion(seed, max_tokens=length)
        return body, gateway.stream(body, headers={"Idempotency-Key": f"key-{seed}"} if seed % 2 else {})

    saved = {seed: ask(seed, 5)[1].read() for seed in range(12)}
    assert {answer.stream_id[:4] for answer in saved.values()} == {"0000", "0001"}
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        running = list(pool.map(lambda seed: ask(seed, 300), range(20, 36)))
        running[0][1].read(3)
        for name in lost:
            getattr(cluster.node(name), fault)()
        running += pool.map(lambda seed: ask(seed, 10), range(40, 52))
    for body, answer in running:
        assert answer.read().tokens == cluster.expected(body)
    for seed, answer in saved.items():
        again = ask(seed, 5)[1] if seed % 2 else gateway.resume(answer.stream_id)
        assert (again.stream_id, again.read().tokens) == (answer.stream_id, answer.tokens)


@pytest.mark.parametrize(
    ("options", "risks"),
    [
        ({"sites": 3}, []),
        (
            {"sites": 2},
            ["the site site0 would pause every stream: it has coordinators that a majority needs"],
        ),
        (
            {"set": "workers.machine=attic"},
            ["attic would pause every stream: it has every copy of layers 0-7"],
        ),
    ],
)
def test_the_status_names_a_fatal_loss(start_cluster, options, risks):
    cluster = start_cluster(workers=6, **options)
    node = cluster.coordinators[0]
    wait_until(lambda: set(node.states().values()) == {"up"})
    named = [risk for risk in node.status()["at_risk"] if risk.startswith("losing ")]
    assert bool(named) == bool(risks)
    assert all(any(risk in one for one in named) for risk in risks)
