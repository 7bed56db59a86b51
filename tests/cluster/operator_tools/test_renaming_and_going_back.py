"""The operator's procedures with renamed nodes and racks."""

import json
import shutil
import signal

from harness import completion, moehub


def test_usage_counts_outlast_a_renaming(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    (node,) = cluster.coordinators
    config = cluster.dir / "cluster.toml"

    def requests_after_a_start():
        node.restart()
        cluster.wait_healthy()
        return json.loads(moehub("usage", "--url", node.url, "--json").stdout)["total"]["requests"]

    assert node.stream(completion(1)).read().done
    node.kill(signal.SIGINT)
    backup = shutil.copytree(node.data_dir, tmp_path / "backup")
    config.write_text(config.read_text().replace('name = "c0"', 'name = "c9"'))
    node.argv[node.argv.index("--name") + 1] = "c9"
    for worker in cluster.workers:
        worker.restart()
    assert requests_after_a_start() == 1

    node.kill()
    node.wipe()
    moehub("restore", "--accept-undone-erasures", "--config", config, "--name", "c9", "--from", backup)
    assert requests_after_a_start() == 1
