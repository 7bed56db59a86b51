"""Fixtures for tests against real processes. The helpers are in harness.py."""

import contextlib

import pytest
from harness import Cluster


@contextlib.contextmanager
def cluster_starter(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            cluster = Cluster(tmp_path_factory.mktemp("cluster"), *arguments, **options)
            return stack.enter_context(cluster)

        yield start


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(workers=4, layout="spans", ...) starts a Cluster that ends with the test."""
    with cluster_starter(tmp_path_factory) as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A default cluster for this test alone, which it may break."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A default cluster for all tests of a file. They must leave it healthy."""
    with cluster_starter(tmp_path_factory) as start:
        yield start()
