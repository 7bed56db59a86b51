"""Fixtures for tests against real processes. The helpers are in harness.py."""

import contextlib
import os
import shutil

import last_release
import pytest
from harness import Cluster


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.get_closest_marker("longest") is None)


@contextlib.contextmanager
def cluster_starter(tmp_path_factory, note_folder=lambda _: None):
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            folder = tmp_path_factory.mktemp("cluster")
            note_folder(folder)
            return stack.enter_context(Cluster(folder, *arguments, **options))

        yield start


@pytest.fixture
def last_program(request):
    assert request.node.get_closest_marker("rebuilds"), "its build would starve the other tests' clusters"
    return os.environ.get("MOEHUB_LAST") or last_release.program()


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    """start_cluster(workers=4, layout="spans", ...) starts a Cluster that ends with the test."""
    request.getfixturevalue("tmp_path")  # So that it outlives the nodes, which may read from it.
    failures = request.session.testsfailed
    folders = []
    with cluster_starter(tmp_path_factory, folders.append) as start:
        yield start
    if request.session.testsfailed == failures:
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def cluster(start_cluster):
    """A default cluster for this test alone, which it may break."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A default cluster for all tests of a file. They must leave it healthy."""
    with cluster_starter(tmp_path_factory) as start:
        yield start()
