"""A worker whose checkpoint disk never answers."""

import signal

import pytest
from harness import completion, wait_until

# A worker asks for the free space before each checkpoint. When it starts, it makes its data_dir private, and
# makes the folder inside.
HOLDS = {"": "chmod", "checkpoints": "mkdir"}
HANG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int CALL(const char* path, void* argument) {
  static int calls;
  if (strstr(path, PLACE)) {
    if (!calls++) close(creat(MARK, 0600));
    while (!access(MARK, F_OK)) usleep(10000);
  }
  return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, NAME))(path, argument);
}
"""


def restart_to_hang_in(call, worker, folder, place):
    """Returns a file that exists once it hangs. The hang ends when that file is removed."""
    library, mark = folder / "hang.so", folder / "hung"
    names = [f"-DCALL={call}", f'-DNAME="{call}"', f'-DMARK="{mark}"', f'-DPLACE="{place}"']
    worker.restart_with_library(HANG, library, *names)
    return mark


def test_it_stops_when_told_to(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, set="workers.max_expert_share=1/1")
    [worker] = cluster.workers
    hung = restart_to_hang_in("statvfs", worker, tmp_path, worker.data_dir / "checkpoints")
    node, body = cluster.coordinators[0], completion(1, prompt_tokens=1100, max_tokens=30_000)
    wait_until(lambda: (stream := node.stream(body)).status == 200 and stream.read(1).tokens, "a token")
    wait_until(hung.exists, "a checkpoint")
    worker.kill(signal.SIGINT)
    assert not worker.alive()


@pytest.mark.parametrize("inside", ["", "checkpoints"])
def test_it_serves_from_its_start_and_takes_up_a_disk_that_answers_late(start_cluster, tmp_path, inside):
    cluster = start_cluster(coordinators=1, workers=1, set="workers.max_expert_share=1/1")
    [worker], [node] = cluster.workers, cluster.coordinators
    worker.kill()
    wait_until(lambda: node.states()[worker.name] == "down", "it to be missed")
    useless = worker.data_dir / "checkpoints" / ("f" * 32 + "-0-00000256-00000512")
    useless.parent.mkdir(exist_ok=True)
    useless.touch()
    hung = restart_to_hang_in(HOLDS[inside], worker, tmp_path, worker.data_dir / inside)
    wait_until(hung.exists, "the disk to hang")
    cluster.wait_calm()
    body = completion(1, max_tokens=300)
    assert cluster.finish(node.stream(body)) == cluster.expected(body)
    assert useless.exists()
    hung.unlink()
    wait_until(lambda: not useless.exists(), "the folder to be taken up")


@pytest.mark.parametrize("inside", ["", "checkpoints"])
def test_it_takes_up_a_folder_that_it_could_not_use_at_its_start(start_cluster, inside):
    """Or it would never erase the rows in there."""
    cluster = start_cluster(coordinators=1, workers=1, set="workers.max_expert_share=1/1")
    [worker], [node] = cluster.workers, cluster.coordinators
    worker.kill()
    wait_until(lambda: node.states()[worker.name] == "down", "it to be missed")
    useless = worker.data_dir / "checkpoints" / ("f" * 32 + "-0-00000256-00000512")
    useless.parent.mkdir(exist_ok=True)
    useless.touch()
    folder, mounted_late = worker.data_dir / inside, cluster.folder / "elsewhere"
    folder.rename(cluster.folder / "unmounted")
    folder.symlink_to(mounted_late)
    worker.restart()
    cluster.wait_calm()
    (cluster.folder / "unmounted").rename(mounted_late)
    wait_until(lambda: not useless.exists(), "the folder to be taken up")
