"""A worker whose checkpoint disk never answers."""

import os
import signal
import subprocess

import pytest
from harness import completion, wait_until

# A worker asks for the free space before each checkpoint, and makes the folder when it starts.
HANG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int CALL(const char* path, void* argument) {
  if (!strstr(path, "/checkpoints"))
    return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, NAME))(path, argument);
  creat(MARK, 0600);
  for (;;) pause();
}
"""


def restart_to_hang_in(call, worker, folder):
    """Returns a file that exists once it hangs."""
    library, mark = folder / "hang.so", folder / "hung"
    names = [f"-DCALL={call}", f'-DNAME="{call}"', f'-DMARK="{mark}"']
    argv = ["cc", "-shared", "-fPIC", *names, "-o", library, "-xc", "-"]
    subprocess.run(argv, input=HANG, text=True, check=True)
    # A sanitizer's runtime would otherwise insist on coming first.
    order = f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"
    worker.argv = ["env", f"LD_PRELOAD={library}", order, *worker.argv]
    worker.restart()
    return mark


def test_it_stops_when_told_to(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, set="workers.max_expert_share=1/1")
    [worker] = cluster.workers
    hung = restart_to_hang_in("statvfs", worker, tmp_path)
    node, body = cluster.coordinators[0], completion(1, prompt_tokens=1100, max_tokens=30_000)
    wait_until(lambda: (stream := node.stream(body)).status == 200 and stream.read(1).tokens, "a token")
    wait_until(hung.exists, "a checkpoint")
    worker.kill(signal.SIGINT)
    assert not worker.alive()


@pytest.mark.xfail(reason="it reads the folder before it links", raises=AssertionError, strict=True)
def test_it_starts(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    worker, node = cluster.workers[0], cluster.coordinators[0]
    worker.kill()
    wait_until(lambda: node.states()[worker.name] == "down", "it to be missed")
    hung = restart_to_hang_in("mkdir", worker, tmp_path)
    try:
        wait_until(hung.exists, "the disk to hang")
        wait_until(lambda: node.states()[worker.name] != "down", "it to link", timeout=5)
    finally:
        worker.kill()
