"""docs/changing-the-model.md, run as written. A stand-in for ssh passes its orders to the harness."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import MOEHUB, PATIENCE, REPOSITORY, completion, moehub

STAND_INS = r"""
push() { cp cluster/cluster.toml "$HOSTS/pushed" && mv "$HOSTS/pushed" "$HOSTS/cluster.toml"; }
ssh() { echo "ssh $*"; read -r _ <&9; }
exec 9<&0
"""


def follow_the_procedure(cluster, folder, model):
    page = (REPOSITORY / "docs/changing-the-model.md").read_text()
    steps = "".join(re.findall(r"```sh\n(.*?) *```", page, flags=re.S))
    (folder / "cluster").mkdir(exist_ok=True)
    shutil.copy(cluster.dir / "cluster.toml", folder / "cluster")
    variables = {"NEW": str(model), "HOSTS": str(cluster.dir), "MOEHUB_CONFIG": "cluster/cluster.toml"}
    variables["PATH"] = f"{Path(MOEHUB).parent}:{os.environ['PATH']}"
    argv = ["timeout", str(PATIENCE), "bash", "-ec", STAND_INS + steps]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(argv, cwd=folder, env=os.environ | variables, **pipes) as shell:
        for line in shell.stdout:
            sys.stdout.write(line)
            if line.startswith("ssh "):
                order, name = re.fullmatch(r"ssh -n \S+ sudo systemctl (.*) moehub@(\w+)\n", line).groups()
                node = cluster.node(name)
                {"kill --signal=INT": lambda node=node: node.kill(signal.SIGINT), "restart": node.restart}[
                    order
                ]()
                print(file=shell.stdin, flush=True)
    assert shell.returncode == 0
    cluster.model = model
    cluster.wait_calm()


def test_the_procedure_changes_the_model_and_changes_it_back(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2, set="reader_grace_s=0")
    old, first = cluster.model, cluster.coordinators[0]
    fingerprint = first.status()["model_fingerprint"]
    finished = first.stream(completion(1)).read()
    long_body = completion(2, max_tokens=600)
    unfinished = first.stream(long_body).read(3)
    unfinished.close()

    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    follow_the_procedure(cluster, tmp_path, tmp_path / "new")
    assert fingerprint not in {node["model_fingerprint"] for node in first.status()["nodes"]}
    assert first.stream(completion(1)).read().tokens == cluster.expected(completion(1)) != finished.tokens
    assert first.resume(finished.stream_id).read().chunks == finished.chunks
    assert first.resume(unfinished.stream_id).json()["error"]["code"] == "wrong_model"

    # Without the note, it cannot know that the tokenizer is the same.
    first.kill()
    shutil.rmtree(first.data_dir / "tokenizers")
    first.restart()
    cluster.wait_calm()
    assert first.resume(finished.stream_id).json()["error"]["code"] == "wrong_model"

    follow_the_procedure(cluster, tmp_path, old)
    assert cluster.finish(first.resume(unfinished.stream_id)) == cluster.expected(long_body)
    assert first.resume(finished.stream_id).read().chunks == finished.chunks
