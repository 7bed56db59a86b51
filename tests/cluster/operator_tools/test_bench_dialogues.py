"""`moehub bench` holds conversations, and says how much of their prompts the cluster computed."""

import pytest
from harness import moehub

SHORT = ["--prompt-tokens", 60, "--max-tokens", 60, "--pause", 0.01, "--seed", 1]


@pytest.mark.parametrize("kinds", ["conversations", "agents", "conversations,agents,burst"])
def test_dialogues_keep_the_promises_and_report_reuse(start_cluster, tmp_path, kinds):
    load = ["--traffic", kinds, "--requests", 80, "--users", 8, "--burst-size", 5, *SHORT]
    report = start_cluster().bench(*load, "--check", 8, "--history", tmp_path / "history")
    assert (report["requests"], report["failed"], report["violations"]) == (80, 0, 0)
    assert report["checked_answers"] >= 8
    reuse = report["reuse"]
    assert reuse["least"] < reuse["sent"] / 2
    assert reuse["computed"] >= reuse["least"]
    assert 20 < reuse["mostly_cached_turns"] < 80


def test_a_first_turn_is_computed_whole_in_whichever_group(start_cluster):
    cluster = start_cluster("--gateway", groups=2)
    load = ["--traffic", "conversations", "--requests", 1, "--max-tokens", 20, "--check", 0]
    for seed in range(3):
        reuse = cluster.bench(*load, "--gateway", "--seed", seed)["reuse"]
        assert reuse["sent"] == reuse["least"] == reuse["computed"]
        assert (reuse["computed_over_least"], reuse["mostly_cached_turns"]) == (1, 0)
    assert "not every group told" in moehub("bench", "--url", cluster.gateway.url, *load, "--seed", 1).stdout


def test_traffic_that_dialogues_would_ignore_is_refused(cluster):
    done = moehub("bench", "--dir", cluster.dir, "--traffic", "agents,hot", check=False)
    assert "combine only with" in done.stderr
