"""A bit that flips in a running node's weights stops that node, and changes no answer."""

import contextlib
import json
import os
import random
import re
import subprocess
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until
from safetensors.numpy import load_file
from stock_users import Users

CACHE_POOL_BYTES = 64 << 20
# Without it the program lets only root at its memory.
OPEN_MEMORY = {"MOEHUB_ALLOW_CORE_DUMPS": "1"}


def weights_of(node):
    """Weights and the cache pool ask for huge pages, and the pool's mappings have one size."""
    maps = Path(f"/proc/{node.pid}/smaps").read_text()
    found = re.findall(r"^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:([^\n]*)", maps, re.MULTILINE | re.DOTALL)
    regions = [range(int(low, 16), int(high, 16), 64) for low, high, flags in found if " hg" in flags]
    return [region for region in regions if (region.stop - region.start) % CACHE_POOL_BYTES]


def flip_a_weight(node, dice):
    """Does nothing if the node ends meanwhile, for an earlier flip."""
    path = Path(f"/proc/{node.pid}/mem")
    with contextlib.suppress(OSError), path.open("r+b", buffering=0) as memory:
        while regions := weights_of(node):
            address = memory.seek(dice.choice(dice.choice(regions)))
            line = memory.read(64)
            if line and line.count(0) < 16:
                memory.seek(address)
                memory.write(bytes([line[0] ^ 1 << dice.randrange(8)]))
                return


@pytest.mark.parametrize("name", ["w0", "c1"])
def test_the_node_stops_and_says_where_until_its_third_flip_keeps_it_down(start_cluster, name):
    cluster = start_cluster("--gateway", "--keys", workers=3, env=OPEN_MEMORY)
    observer, node, dice = cluster.coordinators[0], cluster.node(name), random.Random(1)
    node.restart()

    def has_stopped():
        """A flip shows only once its expert is chosen, so more follow until one has."""
        users.next_answers(12)
        if not node.alive():
            return True
        flip_a_weight(node, dice)
        return False

    def counted():
        return next(row["flipped_bits"] for row in observer.status()["nodes"] if row["name"] == node.name)

    with Users(cluster) as users:
        for earlier in range(3):
            wait_until(lambda earlier=earlier: counted() == earlier, "the count")
            cluster.wait_calm()
            wait_until(has_stopped, "the node to stop")
            node.expected_alive = False
            node.restart()
        wait_until(lambda: not node.alive(), "the node to refuse")
        node.expected_alive = False
        users.next_answers(12)
    log = (cluster.folder / f"{node.name}-restarted.log").read_text()
    places = re.findall("a bit has flipped in (.+): stopping", log)
    lines = (node.data_dir / "flipped-bits").read_text().splitlines()
    assert len(places) == 3 and places == [line.partition(" ")[2] for line in lines]
    assert "not starting" in log and counted() == 2
    expected = cluster.reference([answer.body for answer in users.answers])
    assert [answer.tokens for answer in users.answers] == [answer["token_ids"] for answer in expected]


def test_the_reference_fails_instead_of_answering(tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path)
    weights = load_file(tmp_path / "head.safetensors")["head.weight"].tobytes()
    line = json.dumps(completion(1, max_tokens=4)) + "\n"
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    argv = [MOEHUB, "reference", "--model", tmp_path, "--threads", "1"]
    with subprocess.Popen(argv, env=os.environ | OPEN_MEMORY, text=True, **pipes) as reference:
        print(line, file=reference.stdin, flush=True)
        assert "token_ids" in reference.stdout.readline()
        maps = Path(f"/proc/{reference.pid}/maps").read_text()
        with Path(f"/proc/{reference.pid}/mem").open("r+b", buffering=0) as memory:
            for low, high in re.findall(r"^(\w+)-(\w+) rw-p", maps, re.MULTILINE):
                start = memory.seek(int(low, 16))
                if (size := int(high, 16) - start) > 1 << 30:
                    continue  # a sanitizer's shadow
                for copy in re.finditer(re.escape(weights[:256]), memory.read(size)):
                    memory.seek(start + copy.start())
                    memory.write(bytes([weights[0] ^ 1]))
        answers, complaint = reference.communicate(line, timeout=PATIENCE)
    assert (answers, reference.returncode) == ("", os.EX_OSERR)
    assert "a bit has flipped in" in complaint
