"""A stream that 0.7.0 saved does not name its vocabulary, so a coordinator's notes must."""

import json
import re
import shutil

from harness import moehub

from saved_streams.test_old_stores import stop_and_replace_stores


def restart_all(cluster):
    for node in cluster.nodes:
        if node.expected_alive:
            node.kill()
    for node in cluster.nodes:
        node.restart()
    cluster.wait_calm()


def test_it_is_read_where_both_models_have_run_and_refused_elsewhere(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    stop_and_replace_stores(cluster, "7f1c8bc")
    restart_all(cluster)
    noted, unnoted, _ = cluster.coordinators
    stream = json.loads((cluster.dir / "streams.json").read_text())[0]["id"]
    before = noted.resume(stream).read()
    assert before.done

    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    config = cluster.dir / "cluster.toml"
    text = config.read_text()
    config.write_text(re.sub("(?m)^model = .*", f"model = {json.dumps(str(tmp_path / 'new'))}", text))
    shutil.rmtree(unnoted.data_dir / "tokenizers")
    restart_all(cluster)
    assert noted.resume(stream).read().chunks == before.chunks
    assert unnoted.resume(stream).json()["error"]["code"] == "wrong_model"
