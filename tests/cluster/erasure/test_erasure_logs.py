"""An erasure outlasts the disk and the log of the coordinator that ran it."""

import re

from harness import completion, wait_until


def test_an_erasure_is_logged_by_a_majority(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.wait_calm()
    node = cluster.coordinators[0]
    stream_id = node.stream(completion(1)).read().stream_id
    wait_until(lambda: node.request("DELETE", f"/v1/streams/{stream_id}").status == 200, "the erasure")
    wait_until(lambda: node.post("/admin/keys/alice/erase").status == 200, "the order")
    for erased in (stream_id, "all"):
        line = re.compile(rf"(\w+) info: erased stream={erased}")
        wait_until(lambda line=line: len(set(line.findall(cluster.logs()))) >= 2, "two coordinators' logs")
