"""Makes a fixture with several users:  MOEHUB=RELEASED_BINARY PYTHONPATH=.. python3 make_whole.py NAME

It holds the coordinators' whole folders (stores and usage files), the keys file, and in `backup` a copy of
the first coordinator's folder from before the last erasure. `made.json` says what the release answered.
"""

import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from harness import Cluster, completion, moehub, wait_until
from make import far_future

USERS = {
    "ana": [],
    "bo": ["--max-streams", 8, "--requests-per-minute", 600],
    "cy": [],  # revoked below
    "di": [],  # revoked and erased below
    "root": ["--admin"],
    "watch": ["--monitor"],
}


def key_command(cluster: Cluster, verb: str, *arguments: object) -> str:
    return moehub("key", verb, "--file", cluster.dir / "keys.toml", *arguments).stdout.strip()


def streams_of(cluster: Cluster, user: str, key: str, seed: int) -> list[dict]:
    """One of each kind, spread over the coordinators."""
    first, second, third = cluster.coordinators
    bodies = {
        "finished": completion(seed, max_tokens=8),
        "keyed": completion(seed + 1, max_tokens=9),
        "scored": completion(seed + 2, max_tokens=5, logprobs=2, echo=True),
        "erased": completion(seed + 3, max_tokens=7),
        "cancelled": completion(seed + 4, max_tokens=30_000),
        "unfinished": completion(seed + 5, max_tokens=30_000),
    }
    headers = {"Idempotency-Key": f"key-{seed}"}
    answers = {
        "finished": first.stream(bodies["finished"], key=key).read(),
        "keyed": second.stream(bodies["keyed"], key=key, headers=headers).read(),
        "scored": third.stream(bodies["scored"], key=key).read(),
        "erased": second.stream(bodies["erased"], key=key).read(),
        "cancelled": third.stream(bodies["cancelled"], key=key).read(3),
        "unfinished": first.stream(bodies["unfinished"], key=key).read(3),
    }
    answers["unfinished"].close()
    assert third.cancel(answers["cancelled"].stream_id, key=key).status == 200
    answers["cancelled"].read()
    assert first.request("DELETE", f"/v1/streams/{answers['erased'].stream_id}", key=key).status == 200
    return [
        {"user": user, "kind": kind, "id": answer.stream_id, "body": bodies[kind], "chunks": answer.chunks}
        | ({"headers": headers} if kind == "keyed" else {})
        for kind, answer in answers.items()
    ]


def conversation(cluster: Cluster, key: str) -> list[dict]:
    turns: list[dict] = []
    for node, text in zip(cluster.coordinators, ["First turn", "Second turn", "Third turn"], strict=True):
        body = {"input": text, "max_output_tokens": 6, "seed": 1}
        body |= {"previous_response_id": turns[-1]["id"]} if turns else {}
        answer = node.post("/v1/responses", body, key=key)
        assert answer.status == 200
        turns.append(answer.json())
    return turns


def settle(cluster: Cluster) -> None:
    time.sleep(2)  # the status may not yet count the streams that have just begun
    wait_until(lambda: cluster.coordinators[0].status()["running_streams"] == 0)
    cluster.wait_calm()


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster(scratch, "--keys", env=far_future(), rtt_ms=20, set="reader_grace_s=0.1") as cluster:
            keys = {user: key_command(cluster, "add", user, *options) for user, options in USERS.items()}
            streams = []
            for number, user in enumerate(["ana", "bo", "cy", "di"], 1):
                streams += streams_of(cluster, user, keys[user], 10 * number)
            turns = conversation(cluster, keys["ana"])
            settle(cluster)

            source = cluster.coordinators[0]
            source.kill(signal.SIGTERM)
            shutil.copytree(cluster.dir / source.name, cluster.dir / "backup")
            source.restart()
            cluster.wait_calm()

            for user in ["cy", "di"]:
                key_command(cluster, "revoke", user)
            moehub("erase", "--dir", cluster.dir, "di")
            streams += [one | {"after_backup": True} for one in streams_of(cluster, "ana", keys["ana"], 50)]
            settle(cluster)
            usage = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)
            for node in cluster.coordinators:
                node.kill(signal.SIGTERM)
        made = {"keys": keys, "admin": cluster.api_key, "streams": streams, "turns": turns, "usage": usage}
        (cluster.dir / "made.json").write_text(json.dumps(made))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}-whole.tar.xz"), "w:xz") as archive:
            for name in ["made.json", "keys.toml", "backup", *(node.name for node in cluster.coordinators)]:
                archive.add(cluster.dir / name, name)


if __name__ == "__main__":
    main()
