"""What is left of an erased prompt in the workers' memory."""

import re
from pathlib import Path

import pytest
from harness import completion, wait_until

# A token reaches a worker of the `tiny` model as a row of this many bytes, so equal tokens are equal rows.
ROW = 66
TWO_ROWS_IN_TURN = re.compile(rb"(?s)(?=[^\0])(.{%d})(?!\1)(.{%d})\1\1\2\1\1\1\2\2\1\2" % (ROW, ROW))
SECRET = [{"a": 901, "b": 902}[letter] for letter in "abaabaaabbab"]


def holds_the_secret(worker):
    process = Path(f"/proc/{worker.pid}")
    with (process / "mem").open("rb", 0) as memory:
        for line in (process / "maps").read_text().splitlines():
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            if not line.split()[1].startswith("rw"):
                continue
            for offset in range(start, end, 1 << 16):
                try:
                    memory.seek(offset)
                    piece = memory.read(min((1 << 16) + ROW * len(SECRET), end - offset))
                except OSError:  # unmapped since
                    break
                if piece.count(0) < len(piece) and TWO_ROWS_IN_TURN.search(piece):
                    return True
    return False


def test_an_erased_prompt_leaves_an_idle_worker(start_cluster):
    cluster = start_cluster(workers=2)
    if re.search("lib[at]san", Path(f"/proc/{cluster.workers[0].pid}/maps").read_text()):
        pytest.skip("a sanitizer keeps freed memory as it is")

    def send_and_look():
        answer = (
            cluster.coordinators[0].stream(completion(1, max_tokens=4, prompt=[300] * 50 + SECRET)).read()
        )
        assert cluster.coordinators[0].request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
        return any(map(holds_the_secret, cluster.workers))

    wait_until(send_and_look, "the search to find a prompt that has just been computed")
    wait_until(lambda: not any(map(holds_the_secret, cluster.workers)), "the prompt to go", timeout=60)
