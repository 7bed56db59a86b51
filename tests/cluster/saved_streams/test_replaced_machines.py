"""A machine that died, was replaced under its name, and boots again."""

import os
import re

import pytest
from availability import test_rolling_upgrade
from harness import MOEHUB, completion, wait_until


@pytest.mark.parametrize("is_outdated", [False, pytest.param(True, marks=test_rolling_upgrade.REBUILDS)])
def test_a_replaced_coordinator_makes_no_second_majority(request, start_cluster, is_outdated):
    cluster = start_cluster(program=request.getfixturevalue("last_program") if is_outdated else MOEHUB)
    cluster.wait_calm()
    c0, c1, c2 = cluster.coordinators
    erased = c0.stream(completion(1)).read().stream_id
    c2.kill()
    file, old_file = cluster.dir / "cluster.toml", cluster.dir / "old.toml"
    old_file.write_text(file.read_text())
    before, name, table = file.read_text().partition('name = "c2"')
    host = f"127.{os.getpid() // 256 % 255 + 1}.{os.getpid() % 256}.2"
    table = re.sub(r"link = .*", f'link = "{host}:17000"', table, count=1)
    file.write_text(before + name + re.sub(r"data_dir = .*", 'data_dir = "new-c2"', table, count=1))
    c2.restart()
    cluster.wait_calm()

    c0.kill()
    wait_until(lambda: c1.request("DELETE", f"/v1/streams/{erased}").status == 200, "the erasure")
    c1.kill()
    c2.kill()
    c2.argv = [str(old_file) if word == str(file) else word for word in c2.argv]
    test_rolling_upgrade.install(c0, MOEHUB)
    c2.restart()
    log = cluster.folder / "c0-restarted.log"
    wait_until(lambda: c0.healthy() or f"has it on {host}" in log.read_text(), "c0 to hear the old machine")
    assert c0.resume(erased).status == 503
    assert c2.stream(completion(2)).status == 503
