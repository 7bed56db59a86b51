"""New certificates and authorities, rolled through a cluster."""

import shutil
import socket
import ssl
import urllib.parse

import pytest
from harness import PATIENCE, moehub, wait_until
from procedures import ROLL, follow

FILES = {"tls_certificate": "cert.pem", "tls_key": "key.pem", "tls_ca": "authority.pem"}


class Secured:
    """A cluster whose coordinators have a certificate from the authority in `ours`."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.config = cluster, folder, cluster.dir / "cluster.toml"
        self.ours, self.other = folder / "ours", folder / "other"
        (folder / "hosts").write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
        for out in (self.ours, self.other):
            options = ("--hosts", folder / "hosts", "--model", cluster.model, "--memory", "4GiB")
            moehub("init", *options, "--out", out)
        settings = (f"--set={key}={self.ours / name}" for key, name in FILES.items())
        moehub("plan", "--config", self.config, "--write", *settings)
        self.restart_coordinators()

    def restart_coordinators(self):
        for node in self.cluster.coordinators:
            node.restart()
        for node in self.cluster.nodes:
            moehub("wait", node.name, "--config", self.config, "--wait", int(PATIENCE))

    def accepted(self, authority, name="127.0.0.1"):
        """The coordinators whose certificate a client of that authority accepts under that name."""
        trust = ssl.create_default_context(cafile=authority / "authority.pem")

        def accepts(node):
            address = ("127.0.0.1", urllib.parse.urlsplit(node.url).port)
            try:
                with socket.create_connection(address, PATIENCE) as plain:
                    trust.wrap_socket(plain, server_hostname=name).close()
            except ssl.SSLCertVerificationError:
                return False
            return True

        return [node.name for node in self.cluster.coordinators if accepts(node)]


@pytest.fixture
def secured(start_cluster, tmp_path):
    return Secured(start_cluster(workers=2, set="workers.max_expert_share=1/1"), tmp_path)


def test_certify_takes_names_as_an_editor_saves_them(secured):
    certify = ("certify", "--config", secured.config, "--also")
    moehub(*certify, "\ufeffgw1.example\r", "10.0.0.9\r", "\r")
    for name in ("a.example,DNS:b.example", "a.example\rb.example", "a.example b.example"):
        assert "is not one host name" in moehub(*certify, name, check=False).stderr
    secured.restart_coordinators()
    for name in ("127.0.0.1", "gw1.example", "10.0.0.9"):
        assert secured.accepted(secured.ours, name) == ["c0", "c1", "c2"]


def test_a_coordinator_whose_certificate_is_refused_is_not_up(secured):
    for name in ("cert.pem", "key.pem"):
        shutil.copy(secured.other / name, secured.ours)
    secured.cluster.node("c0").restart()
    by_a_peer = ("--url", secured.cluster.node("c1").url.replace("http:", "https:"))
    by_a_peer += ("--ca-file", secured.ours / "authority.pem")
    moehub("wait", "c0", *by_a_peer, "--wait", int(PATIENCE))

    def blames_the_certificate():
        done = moehub("wait", "c0", "--config", secured.config, "--wait", 0, check=False)
        assert done.returncode == 1
        return "c0 runs, but cannot be called" in done.stderr and "certificate" in done.stderr

    wait_until(blames_the_certificate, "the reason")


def test_another_authority_is_rolled_in(secured):
    with (secured.ours / "authority.pem").open("a") as both:
        both.write((secured.other / "authority.pem").read_text())
    shutil.copy(secured.other / "authority/key.pem", secured.ours / "authority")
    for name in ("cert.pem", "key.pem"):
        (secured.ours / name).unlink()
    moehub("certify", "--config", secured.config)
    follow(secured.cluster, ROLL, secured.folder, MOEHUB_CONFIG=str(secured.config))
    assert secured.accepted(secured.other) == ["c0", "c1", "c2"]
