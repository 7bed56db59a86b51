"""A disk gives read errors for a while, and no byte on it changes."""

import os
import shutil
import time

import pytest
from harness import completion, moehub, wait_until

FAULT_SECONDS = 7  # longer than a coordinator waits before it repairs itself
# While FLAG exists, the files that it lists cannot be opened.
FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int real_open(const char* path, int flags, int mode) {
  return ((int (*)(const char*, int, int))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}
static int fails(const char* path) {
  char listed[8192] = "", line[4200];
  const int flag = real_open(FLAG, 0, 0);
  if (flag < 0) return 0;
  read(flag, listed, sizeof listed - 1);
  close(flag);
  snprintf(line, sizeof line, "%s\n", path);
  errno = EIO;
  return strstr(listed, line) != NULL;
}
int open(const char* path, int flags, int mode) { return fails(path) ? -1 : real_open(path, flags, mode); }
int open64(const char* path, int flags, int mode) { return open(path, flags, mode); }
FILE* fopen(const char* path, const char* mode) {
  return fails(path) ? NULL : ((FILE* (*)(const char*, const char*))dlsym(RTLD_NEXT, "fopen"))(path, mode);
}
"""


def restart_with_fault(cluster, tmp_path):
    flag = tmp_path / "unreadable"
    for node in cluster.coordinators:
        node.restart_with_library(FAULT, tmp_path / f"{node}.so", f'-DFLAG="{flag}"')
    cluster.wait_calm()
    return flag


def tables_of(nodes):
    return "".join(f"{table}\n" for node in nodes for table in node.data_dir.glob("records/*.sst"))


def log_of(cluster, node):
    return (cluster.folder / f"{node}-restarted.log").read_text()


@pytest.mark.parametrize(("coordinators", "at_a_start"), [(1, False), (3, False), (3, True)])
def test_service_returns_with_every_stream_when_every_disk_can_be_read_again(
    start_cluster, tmp_path, coordinators, at_a_start
):
    cluster = start_cluster(coordinators=coordinators, workers=2)
    stream = cluster.coordinators[0].stream(completion(1)).read()
    flag = restart_with_fault(cluster, tmp_path)
    restarted = cluster.coordinators if at_a_start else []
    for node in restarted:
        node.kill()
    flag.write_text(tables_of(cluster.coordinators))
    for node in restarted:
        node.restart()
    wait_until(lambda: all("Input/output" in log_of(cluster, node) for node in cluster.coordinators))
    time.sleep(FAULT_SECONDS)
    flag.unlink()
    wait_until(lambda: all(node.healthy() for node in cluster.coordinators))
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert cluster.finish(node.stream(completion(1))) == stream.tokens
        assert node.resume(stream.stream_id).read().chunks == stream.chunks


def test_one_coordinator_repairs_tables_that_stay_unreadable(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    first = cluster.coordinators[0]
    stream = first.stream(completion(1)).read()
    flag = restart_with_fault(cluster, tmp_path)
    for node in cluster.coordinators:
        node.kill()
    flag.write_text(f"{max(first.data_dir.glob('records/*.sst'))}\n")
    for node in cluster.coordinators:
        node.restart()
    wait_until(lambda: "salvaged what" in log_of(cluster, first), "the salvage")
    flag.unlink()  # A new table may get that name.
    cluster.wait_calm()
    assert first.resume(stream.stream_id).read().chunks == stream.chunks


def test_a_restore_gives_up_no_unreadable_table_unasked(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    [node] = cluster.coordinators
    node.kill()
    backup = shutil.copytree(node.data_dir, tmp_path / "backup")
    node.restart()
    cluster.wait_calm()
    stream = node.stream(completion(1)).read()
    flag = restart_with_fault(cluster, tmp_path)
    node.kill()
    flag.write_text(tables_of([node]))
    command = ["restore", "--config", cluster.dir / "cluster.toml", "--name", node, "--from", backup]
    faulty = os.environ | dict(word.split("=", 1) for word in node.argv[1:3])
    refused = moehub(*command, "--accept-undone-erasures", env=faulty, check=False)
    assert refused.returncode != 0 and "--accept-loss" in refused.stderr
    flag.unlink()
    node.restart()
    cluster.wait_calm()
    assert node.resume(stream.stream_id).read().chunks == stream.chunks


def test_an_edit_of_the_cluster_file_is_read_again_after_an_error(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    [node] = cluster.coordinators
    flag = restart_with_fault(cluster, tmp_path)
    flag.write_text(f"{cluster.dir / 'cluster.toml'}\n")
    cluster.add_node("added", "worker", start=False)
    wait_until(lambda: "ignored the changed" in log_of(cluster, node), "the error")
    flag.unlink()
    wait_until(lambda: "added" in node.states(), "the edit")
