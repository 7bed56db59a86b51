"""docs/backup.md, run as written."""

from harness import completion
from procedures import commands_of, follow


def test_one_backup_restores_a_whole_group(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2, set="reader_grace_s=0")
    back_up, restore = commands_of("backup.md")
    variables = {"NODE": "c1", "HOST": "here", "COORDINATORS": "c0@here c1@here c2@here"}
    variables |= {"DATA": str(cluster.dir), "MOEHUB_CONFIG": str(cluster.dir / "cluster.toml")}
    first = cluster.coordinators[0]
    cluster.wait_calm()
    finished = first.stream(completion(1)).read()
    long_body = completion(2, max_tokens=600)
    unfinished = first.stream(long_body).read(3)
    unfinished.close()

    follow(cluster, back_up, tmp_path, **variables)
    assert (tmp_path / "c1.tar.gz").stat().st_mode & 0o077 == 0
    cluster.wait_calm()
    later = first.stream(completion(3)).read()

    follow(cluster, restore, tmp_path, **variables)
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert node.resume(finished.stream_id).read().chunks == finished.chunks
        assert node.resume(later.stream_id).status == 404
    assert cluster.finish(first.resume(unfinished.stream_id)) == cluster.expected(long_body)
    assert not any(row["disk_damaged_at"] for row in first.status()["nodes"])
