"""docs/operating/backup.md, for a group that can spare two coordinators."""

import resource

from harness import completion, moehub, wait_until
from procedures import follow

from saved_streams.test_backup import BACK_UP, Operator


def test_five_coordinators_are_backed_up_while_one_is_away(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=5, workers=2)
    operator = Operator(cluster, tmp_path, "c1")
    first, *_, away = cluster.coordinators
    resource.prlimit(operator.node.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    missed = [first.stream(completion(seed, max_tokens=3)).read() for seed in range(5)]
    away.kill()
    wait_until(lambda: moehub("declare-lost", "c4", "--dir", cluster.dir, check=False).returncode == 0)

    variables = {"NODE": "c1", "HOST": "here", "DATA": str(cluster.dir)}
    follow(cluster, BACK_UP, tmp_path, MOEHUB_CONFIG=str(cluster.dir / "cluster.toml"), **variables)
    away.restart()
    cluster.wait_calm()

    operator.lose_disks(*(node.name for node in cluster.coordinators))
    operator.restore()
    for stream in missed:
        assert first.resume(stream.stream_id).read().chunks == stream.chunks
