"""Makes a fixture for test_old_stores.py:  MOEHUB=RELEASED_BINARY PYTHONPATH=.. python3 make_keyed.py NAME

It holds a stream for each kind of request with an Idempotency-Key that the release accepted. With
`erased` after NAME, it holds only the erasure of the first.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster
from make import far_future

COMPLETIONS, CHAT, RESPONSES = "/v1/completions", "/v1/chat/completions", "/v1/responses"
TEXT = {"prompt": "Once", "max_tokens": 6}
HELLO = {"role": "user", "content": "Hi"}
TALK = {"messages": [HELLO], "max_tokens": 6}
INPUT = {"input": "Hi", "max_output_tokens": 6}
LONG_TALK = [{"role": role, "content": "word " * 300} for role in ["user", "assistant"] * 60] + [HELLO]
SCHEMA = {
    "type": "object",
    "properties": {"a": {"enum": [1, "b"]}},
    "required": ["a"],
    "additionalProperties": False,
}
TOOL = {"type": "function", "function": {"name": "f", "parameters": SCHEMA}}
REQUESTS = [
    (COMPLETIONS, TEXT),
    (COMPLETIONS, TEXT | {"seed": 5, "stop": ["zz"], "temperature": 0.5}),
    (COMPLETIONS, TEXT | {"seed": -1}),
    (COMPLETIONS, TEXT | {"store": False}),
    (COMPLETIONS, TEXT | {"logprobs": 2, "echo": True, "presence_penalty": 1}),
    (COMPLETIONS, TEXT | {"max_tokens": 0, "logprobs": 1, "echo": True}),
    (COMPLETIONS, TEXT | {"prompt": ["a", "b", "a"], "n": 2, "seed": 3}),
    (COMPLETIONS, TEXT | {"prompt": ["a", "b", "a"], "n": 2}),
    (COMPLETIONS, {"prompt": "Once", "max_completion_tokens": 6, "stop": ["e", "a", "t", "o"]}),
    (CHAT, TALK),
    (CHAT, TALK | {"store": False}),
    (CHAT, TALK | {"store": False, "seed": -1}),
    (CHAT, TALK | {"messages": [HELLO | {"name": "Ann"}]}),
    (
        CHAT,
        TALK | {"messages": [HELLO, {"role": "assistant", "content": "A", "reasoning_content": "B"}, HELLO]},
    ),
    (RESPONSES, INPUT | {"metadata": {"a": "b"}, "instructions": "Be brief"}),
    (RESPONSES, INPUT | {"background": True}),
    (RESPONSES, INPUT | {"store": False, "truncation": "auto"}),
    (RESPONSES, INPUT | {"include": ["message.output_text.logprobs"]}),
    (RESPONSES, {"input": "Hi", "max_tokens": 6, "stop": ["e", "a", "t", "o"]}),
    (RESPONSES, {"input": LONG_TALK, "truncation": "auto", "stop": ["e", "a", "t", "o"]}),
    (COMPLETIONS, TEXT | {"cache_salt": "pepper"}),
    (
        CHAT,
        TALK | {"response_format": {"type": "json_schema", "json_schema": {"name": "s", "schema": SCHEMA}}},
    ),
    (CHAT, TALK | {"tools": [TOOL], "tool_choice": "required"}),
    (CHAT, TALK | {"service_tier": "flex", "priority": 3}),
    (RESPONSES, INPUT | {"add_generation_prompt": False}),
    (COMPLETIONS, TEXT | {"text": {"format": {"type": "json_schema", "schema": SCHEMA}}}),
    (CHAT, TALK | {"text": {"format": {"type": "json_schema", "schema": SCHEMA}}}),
]


def main() -> None:
    saved = []
    erased = sys.argv[2:] == ["erased"]
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster(scratch, env=far_future()) as cluster:
            for number, (path, body) in enumerate(REQUESTS[:1] if erased else REQUESTS):
                for key in (f"key-{number}", f"0190aaaa-bbbb-7ccc-8ddd-{number:012}"):
                    sent = body | {"stream": True}
                    answer = cluster.coordinators[0].post(path, sent, headers={"Idempotency-Key": key})
                    if answer.status == 200:
                        assert not answer.read().error
                        saved.append({"path": path, "body": sent, "key": key, "id": answer.stream_id})
            for request in saved if erased else []:
                assert cluster.coordinators[0].request("DELETE", f"/v1/streams/{request['id']}").status == 200
            for node in cluster.coordinators:
                node.kill()
        (cluster.dir / "requests.json").write_text(json.dumps(saved))
        fixture = f"{sys.argv[1]}-{'erased' if erased else 'keyed'}.tar.xz"
        with tarfile.open(Path(__file__).with_name(fixture), "w:xz") as archive:
            for name in ["requests.json", *(f"{node.name}/records" for node in cluster.coordinators)]:
                archive.add(cluster.dir / name, name)
    print(f"{len(saved)} requests were accepted", file=sys.stderr)


if __name__ == "__main__":
    main()
