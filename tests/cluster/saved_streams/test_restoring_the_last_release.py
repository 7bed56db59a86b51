"""This release restores a backup and the logs that the last one wrote."""

from availability.test_rolling_upgrade import REBUILDS
from harness import MOEHUB, completion, wait_until

from saved_streams.test_restore_inputs import WITH_STREAMS, Lone


@REBUILDS
def test_its_logs_keep_an_erasure_and_cut_no_stream(start_cluster, last_program):
    ours = Lone(start_cluster(coordinators=1, workers=2, program=last_program, set="reader_grace_s=0"))
    node = ours.node
    erased = node.stream(completion(2), headers={"Idempotency-Key": "k"}).read()
    cancelled = node.stream(completion(3, max_tokens=30_000)).read(3)
    cancelled.close()
    backup = ours.back_up("later")
    assert node.request("DELETE", f"/v1/streams/{erased.stream_id}").status == 200
    length = node.cancel(cancelled.stream_id).json()["length"]
    wait_until(lambda: "erased stream=" in ours.log(), "the log")

    ours.lose_disk()
    assert "left out" not in ours.restore("--logs", WITH_STREAMS, backup=backup, input=ours.log()).stdout
    node.argv[0] = str(MOEHUB)
    assert ours.has_the_stream()
    assert node.resume(erased.stream_id).status == 404
    assert node.stream(completion(2), headers={"Idempotency-Key": "k"}).status == 404
    resumed = node.resume(cancelled.stream_id).read(length + 10)
    resumed.close()
    assert len(resumed.tokens) > length
