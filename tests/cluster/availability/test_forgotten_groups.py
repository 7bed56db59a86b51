"""A group that was taken for lost too soon shows nothing that may have been erased meanwhile."""

import shutil
import signal
import time

import pytest
from harness import completion, moehub, wait_until

from availability.test_missed_pushes import Files, lose_second_group, respond_in


def forget_second_group(start_cluster, *settings):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set=["key_groups=1", *settings]))
    (staying,), (returning,) = files.first_group, files.others
    saved = respond_in(1, returning)
    moehub("group", "forget", 1, "--config", lose_second_group(files))
    return files, staying, returning, saved


def has_stopped(node):
    try:
        return "forgotten" in node.get("/health").text()
    except OSError:
        return False


def test_its_streams_stay_hidden_and_the_others_need_nothing_from_it(start_cluster):
    files, staying, returning, saved = forget_second_group(start_cluster)
    returning.restart()
    wait_until(lambda: has_stopped(returning), "the forgotten group to stop")
    assert returning.get(f"/v1/responses/{saved}").status == 503
    assert staying.get(f"/v1/responses/{saved}").status == 404
    assert staying.stream(completion(1), headers={"Idempotency-Key": "k"}).read().done

    files.give(staying, files.whole)
    wait_until(lambda: len(staying.status()["groups"]) == 2, "it to be listed again")
    assert staying.get(f"/v1/responses/{saved}").status == 503
    opening = {"group": 1, "version": 1, "state": "open"}
    assert "forgotten" in returning.post("/admin/closure", opening).text()

    staying.kill()
    returning.restart()
    wait_until(lambda: has_stopped(returning), "it to remember")


def test_it_counts_again_once_its_streams_have_expired(start_cluster):
    _, staying, returning, saved = forget_second_group(start_cluster, "retention_s=15", "max_clock_skew_s=1")
    returning.restart()
    wait_until(lambda: staying.get(f"/v1/responses/{saved}").status == 503, "its return to be noticed")
    wait_until(returning.healthy, "it to serve again")
    assert returning.get(f"/v1/responses/{saved}").status == 404
    assert respond_in(1, returning)


def test_it_does_not_count_again_merely_because_it_runs(start_cluster):
    _, staying, returning, saved = forget_second_group(start_cluster)
    returning.restart()
    wait_until(lambda: has_stopped(returning), "the forgotten group to stop")
    time.sleep(8)  # longer than news from before its removal could last
    wait_until(lambda: staying.get(f"/v1/responses/{saved}").status == 404, "an answer that does without it")


def test_its_old_backup_is_refused_once_it_has_begun_anew(start_cluster):
    files, staying, returning, _ = forget_second_group(start_cluster)
    backup = shutil.copytree(returning.data_dir, files.cluster.folder / "backup")
    returning.wipe()
    files.give(staying, files.whole)
    returning.restart()
    log = files.cluster.folder / f"{returning.name}-restarted.log"
    wait_until(lambda: "counts again" in log.read_text(), "it to begin anew")
    returning.kill(signal.SIGINT)
    logs = (files.cluster.dir / f"logs/{returning.name}.log").read_text() + log.read_text()
    restore = ["restore", "--config", files.shared, "--name", returning.name, "--from", backup, "--logs"]
    assert "forgotten" in moehub(*restore, input=logs, check=False).stderr
    returning.wipe()
    assert "forgotten" in moehub(*restore, input=logs, check=False).stderr
    moehub(*restore, "--accept-undone-erasures", input=logs)


@pytest.mark.xfail(strict=True, reason="journal/bugs/forgotten-group-returns-with-erased-streams.md")
def test_its_streams_stay_hidden_before_it_hears_of_that(start_cluster):
    _, staying, returning, saved = forget_second_group(start_cluster)
    staying.kill()
    returning.restart()
    wait_until(lambda: returning.healthy() or has_stopped(returning))
    assert returning.get(f"/v1/responses/{saved}").status != 200
