"""A group computes what its requests have in common once, in every layout and at any coordinator."""

import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, moehub, wait_until


def ask(node, prompt, key=None, **fields):
    body = completion(1, max_tokens=2, prompt=prompt) | fields
    answer = node.post("/v1/completions", body, **({"key": key} if key else {})).json()
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"], answer["choices"][0]["token_ids"]


def text(seed, length):
    return completion(seed, length)["prompt"]


class Work:
    """The prompt positions that the group computes."""

    def __init__(self, node):
        self.node, self.sent, self.computed = node, 0, 0

    def counters(self):
        counters = self.node.status()["counters"]
        return counters["prompt_tokens"], counters["reused_prompt_tokens"]

    def for_the_last(self, sent):
        self.sent += sent
        wait_until(lambda: sum(self.counters()) >= self.sent, "the counters")
        before, self.computed = self.computed, self.counters()[0]
        return self.computed - before


# A starved usher looks like a frozen one, and requests do without that.
@pytest.mark.alone
@pytest.mark.parametrize("layout", ["spans", "per-layer", "mixed"])
def test_requests_choices_forks_and_turns_share_rows(start_cluster, layout):
    cluster = start_cluster(layout=layout)
    nodes, work = cluster.coordinators, Work(cluster.coordinators[0])
    document = text(1, 4000)

    prompts = [document + text(100 + index, 30) for index in range(16)]
    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(ask, nodes * 6, prompts))
    assert work.for_the_last(16 * 4030) <= 1.2 * (3968 + 16 * 62)
    assert answers[-1][1] == cluster.expected(completion(1, max_tokens=2, prompt=prompts[-1]))

    ask(nodes[1], text(2, 4000), n=8)
    assert work.for_the_last(8 * 4000) <= 1.2 * 4000

    fork = document[:2700] + text(3, 300)
    assert ask(nodes[2], fork) == (2688, cluster.expected(completion(1, max_tokens=2, prompt=fork)))

    chat, whole_blocks = text(4, 1000), 0
    for turn in range(6):
        cached, answer = ask(nodes[turn % 3], chat, max_tokens=150)
        assert cached == whole_blocks * 128
        whole_blocks = (len(chat + answer) - 1) // 128
        chat += answer + text(10 + turn, 100)
    assert "% of prompt tokens were reused" in moehub("status", "--dir", cluster.dir).stdout


def test_only_the_keys_of_one_team_share(start_cluster):
    cluster = start_cluster("--keys")
    node = cluster.coordinators[0]
    file = cluster.dir / tomllib.loads((cluster.dir / "cluster.toml").read_text())["keys_file"]
    teams = {"ann": ["--team", "risk"], "bob": ["--team", "risk"], "cy": ["--team", "sales"], "risk": []}
    keys = {
        name: moehub("key", "add", "--file", file, name, *team).stdout.strip() for name, team in teams.items()
    }
    wait_until(lambda: node.get("/v1/models", key=keys["risk"]).status == 200, "the keys")
    document = text(1, 300)
    assert [ask(node, document, key)[0] for key in keys.values()] == [0, 256, 0, 0]
    assert ask(node, document, keys["bob"], cache_salt="mine")[0] == 0


def test_a_follow_up_is_cached_under_the_salt_of_what_it_copies(cluster):
    def respond(**fields):
        body = {"model": cluster.model_id, "max_output_tokens": 16, "seed": 1} | fields
        return cluster.coordinators[0].post("/v1/responses", body).json()

    def cached(**fields):
        return respond(**fields)["usage"]["input_tokens_details"]["cached_tokens"]

    def reference_to(response):
        items = cluster.coordinators[0].get(f"/v1/responses/{response['id']}/input_items").json()["data"]
        return {"type": "item_reference", "id": items[0]["id"]}

    document = " ".join(str(number) for number in range(150))
    first, other = respond(input=document, cache_salt="a"), respond(input="hello", cache_salt="b")
    assert cached(input="go on", previous_response_id=first["id"]) >= 128
    assert cached(input=[reference_to(first)]) >= 128
    assert cached(input=[reference_to(first), reference_to(other)]) == 0
    assert cached(input="go on", previous_response_id=first["id"], cache_salt="c") == 0
    assert (cached(input=document), cached(input=document, cache_salt="b")) == (0, 0)
