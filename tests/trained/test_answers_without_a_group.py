"""A group that is down does not make the others answer as they would in the middle of an upgrade."""

from harness import Cluster, wait_until
from scripted_models import ScriptedModel


def test_stop_strings_skip_headers_while_another_group_is_down(tmp_path):
    words = ["<|channel|>", "commentary", " to=functions.", "get_weather", "<|message|>", "{}"]
    model = ScriptedModel(tmp_path, "gptoss", [word for word in words if not word.startswith("<|")])
    body = model.says(*words) | {
        "messages": [{"role": "user", "content": "Hi"}],
        "tools": [{"type": "function", "name": "get_weather"}],
    }
    with Cluster(tmp_path, model=model.path, groups=2, workers=4) as cluster:
        node = cluster.coordinators[0]

        def outcomes(asked):
            answers = [asked.post("/v1/chat/completions", body | {"stop": stop}) for stop in (".", "weather")]
            return [
                it.json()["choices"][0]["finish_reason"] if it.status == 200 else it.status for it in answers
            ]

        for each in cluster.coordinators:
            wait_until(lambda each=each: outcomes(each) == 2 * ["tool_calls"], "the newest store format")
        cluster.wait_calm()
        for name in cluster.coordinators[3].states():
            cluster.node(name).kill()
        wait_until(lambda: node.status()["groups"][1]["state"] == "silent")
        node.restart()
        wait_until(node.healthy)
        assert outcomes(node) == 2 * ["tool_calls"]
