"""Attempts with one Idempotency-Key whose prompts tell different times. No delivered token may change."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import pytest
from harness import Cluster, moehub, wait_until
from random_checkpoints import write_checkpoint
from saved_streams.test_power_loss import Disk, spare_disk  # noqa: F401 (a fixture)

# A new prompt each second, and of another length, where a real template has one each day.
TEMPLATE = (
    "{{ strftime_now('%s') }}{% if strftime_now('%S')[-1] in '02468' %} is even{% endif %};"
    "{% for m in messages %}{{ m.role }}:{{ m.content }};{% endfor %}assistant:"
)
SETTINGS = {"max_tokens": 60, "seed": 1, "ignore_eos": True, "return_token_ids": True}
CHAT = SETTINGS | {"messages": [{"role": "user", "content": "hi"}]}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dated")
    checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", max_position_embeddings=256)
    (checkpoint / "chat_template.jinja").write_text(TEMPLATE)
    moehub("import", checkpoint, "--out", folder / "model")
    return folder / "model"


@pytest.fixture
def group(model, tmp_path):
    with Cluster(tmp_path, model=model, workers=3, rtt_ms=2) as cluster:
        cluster.wait_calm()
        yield cluster


def attempt(node, key, stream=True):
    return node.post("/v1/chat/completions", CHAT | {"stream": stream}, headers={"Idempotency-Key": key})


def next_second():
    time.sleep(1 - time.time() % 1)


def test_attempts_on_both_sides_of_a_tick_get_one_answer_while_nodes_die(group):
    def read_some(node, key, delay):
        time.sleep(delay)
        try:
            answer = attempt(node, key)
        except (OSError, HTTPException):
            return None
        return answer.read() if answer.status == 200 else None

    seen = {}
    with ThreadPoolExecutor(36) as pool:
        for round_, victim in enumerate([None, *group.coordinators, group.workers[0]]):
            next_second()
            time.sleep(0.99)
            for number in range(12):
                key = f"{round_} {number}"
                seen[key] = [
                    pool.submit(read_some, node, key, (number + 2 * place) / 1000)
                    for place, node in enumerate(group.coordinators)
                ]
            if victim:
                time.sleep(0.01 * round_)
                victim.kill()
                victim.restart()
            group.wait_calm()

    finals = {key: attempt(group.coordinators[0], key).read() for key in seen}
    prompts = [attempt(group.coordinators[1], key, stream=False).json()["prompt_token_ids"] for key in seen]
    expected = group.reference([SETTINGS | {"prompt": prompt} for prompt in prompts])
    for (key, final), reference in zip(finals.items(), expected, strict=True):
        assert final.tokens == reference["token_ids"]
        for answer in filter(None, (future.result() for future in seen[key])):
            assert answer.chunks == final.chunks[: len(answer.chunks)]
    assert len(set(map(len, prompts))) == 2


@pytest.mark.usefixtures("spare_disk")
def test_a_snapshot_that_lacks_the_stream_does_not_begin_it_again(group, tmp_path):
    witness, rolled_back, unaware = group.coordinators
    image, old = tmp_path / "disk.img", tmp_path / "old.img"
    disk = Disk(image, rolled_back.data_dir)

    def copy(source, target):
        disk.unmount()
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        disk.mount()

    rolled_back.kill()
    disk.replace()
    try:
        rolled_back.restart()
        group.wait_calm()
        unaware.kill()
        rolled_back.kill()
        copy(image, old)
        rolled_back.reboot()
        group.wait_healthy()
        assert attempt(witness, "k").status == 503
        moehub("declare-lost", "--dir", group.dir, unaware.name)
        wait_until(lambda: rolled_back.status()["caught_up"], "it to stop waiting")
        delivered = attempt(witness, "k").read()

        witness.kill()
        rolled_back.kill()
        copy(old, image)
        rolled_back.reboot()
        unaware.restart()
        group.wait_healthy()
        next_second()
        assert attempt(unaware, "k").status == 503
        witness.restart()
        group.wait_calm()
        assert attempt(unaware, "k").read().chunks == delivered.chunks
    finally:
        group.stop()
        disk.unmount()
