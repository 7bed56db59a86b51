"""The status and the operator's commands agree with what would really happen."""

import re
from pathlib import Path

from harness import completion, moehub, wait_until


def command(cluster, *arguments, **options):
    key = ("--api-key", cluster.api_key) if cluster.api_key else ()
    return moehub(*arguments, "--config", cluster.dir / "cluster.toml", *key, **options)


def restart_with_own_file(node, edit):
    """Gives the node an edited copy of the cluster file, and returns that."""
    place = node.argv.index("--config") + 1
    own = node.data_dir.parent / f"{node}.toml"
    own.write_text(edit(Path(node.argv[place]).read_text()))
    node.argv[place] = str(own)
    node.restart()
    return own


def answers(node):
    try:
        return node.status()
    except ConnectionError:
        return None


def test_commands_go_past_a_coordinator_that_is_cut_off(start_cluster, tmp_path):
    cluster = start_cluster("--keys")
    cluster.wait_calm()
    first, second, _ = cluster.coordinators
    second.stream(completion(1)).read()
    (tmp_path / "secret").write_text("not the secret of this cluster")
    restart_with_own_file(
        first, lambda text: re.sub(r"secret_file = .*", f'secret_file = "{tmp_path}/secret"', text)
    )
    wait_until(lambda: answers(first), "its API")
    assert "(1 in all)" in command(cluster, "erase", "local-admin").stdout
    assert "w0 is safe to stop" in command(cluster, "drain", "w0").stdout
