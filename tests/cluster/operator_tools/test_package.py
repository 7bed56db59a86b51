"""What users install: the .deb, and `make install` in a fresh clone."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import harness
import pytest
from harness import MOEHUB, REPOSITORY, SANITIZED

pytestmark = pytest.mark.skipif(SANITIZED, reason="nobody ships such a build")


def run(*argv, **options):
    return subprocess.check_output(list(map(str, argv)), text=True, **options)


def unpack_the_deb(folder):
    run("cpack", "--config", Path(MOEHUB).parent / "CPackConfig.cmake", "-G", "DEB", "-B", folder / "dist")
    run("dpkg-deb", "--extract", *folder.glob("dist/*.deb"), folder / "root")
    shutil.rmtree(folder / "dist")
    return folder / "root/usr"


def install_from_a_clone(folder):
    # A repository of its own, so that the clone has the files under test even if they are not committed.
    git = ["git", "--git-dir", folder / "origin", "--work-tree", REPOSITORY]
    run("git", "init", "--bare", folder / "origin")
    run(*git, "add", "--all", cwd=REPOSITORY)
    run(*git, "-c", "user.name=test", "-c", "user.email=", "commit", "--quiet", "--message", "Snapshot")
    run("git", "clone", (folder / "origin").as_uri(), folder / "clone")
    run("make", "install", f"PREFIX={folder / 'prefix'}", cwd=folder / "clone")
    shutil.rmtree(folder / "clone")
    return folder / "prefix"


@pytest.fixture(
    scope="module", params=[unpack_the_deb, pytest.param(install_from_a_clone, marks=pytest.mark.rebuilds)]
)
def prefix(request, tmp_path_factory):
    return request.param(tmp_path_factory.mktemp("package"))


def without_code_blocks(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.S)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", without_code_blocks(page), flags=re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_in_its_manual_resolves(prefix):
    links = [
        (page, link)
        for page in (prefix / "share/doc/moehub").rglob("*.md")
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", without_code_blocks(page))
    ]
    assert len(links) > 50

    def resolves(page, link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in anchors_of(target))

    assert [f"{page.name}: {link}" for page, link in links if not resolves(page, link)] == []


def test_it_runs_the_main_job_and_its_example_client(prefix, start_cluster, monkeypatch):
    monkeypatch.setattr(harness, "MOEHUB", str(prefix / "bin/moehub"))
    monkeypatch.chdir("/")
    cluster = start_cluster(preset="fernhollow", workers=15, rtt_ms=0.3, layout=None)
    assert {node.argv[0] for node in cluster.nodes} == {harness.MOEHUB}
    report = cluster.bench("--users", 8, "--requests", 8, "--max-tokens", 30, "--check", 8)
    assert (report["completed"], report["checked_answers"], report["violations"]) == (8, 8, 0)

    client = prefix / "share/moehub/examples/resuming_client.py"
    assert run(sys.executable, client, "Why?", cluster.coordinators[0].url).strip()
