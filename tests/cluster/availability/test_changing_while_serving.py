"""The change while serving of docs/operating/changing-the-model.md, as written, under load at a gateway."""

import json
import os
import shutil
import time
import tomllib

import pytest
from harness import completion, moehub, wait_until
from procedures import commands_of, follow
from stock_users import Users

from availability.test_changing_the_model import PUSH

ADD, START, SWITCH, REMOVE_WORKERS, REMOVE_COORDINATORS = commands_of(
    "changing-the-model.md", "While serving"
)


class Operator:
    def __init__(self, cluster, folder, model, options):
        self._cluster, self._folder = cluster, folder
        self.file = folder / "cluster/cluster.toml"
        self.file.parent.mkdir()
        shutil.copy(cluster.dir / "cluster.toml", self.file)
        options += f" --memory 8GiB --data-dir {folder} --port 18000 --link-port 17000"
        self._variables = {"NEW": str(model), "OPTIONS": options, "HOSTS": str(cluster.dir)}
        self._variables |= {"MOEHUB_CONFIG": str(self.file), "MOEHUB_API_KEY": cluster.api_key}

    def run(self, commands, **options):
        follow(self._cluster, PUSH + commands, self._folder, **options, **self._variables)

    def start_new_group(self, model=None):
        if model:
            self._variables["NEW"] = str(model)
        group = 1 + max(table.get("group", 0) for table in tomllib.loads(self.file.read_text())["node"])
        # Loopback addresses that no other test has, so fixed ports will do.
        network = f"127.{os.getpid() // 256 % 255 + 1}.{os.getpid() % 256}"
        hosts = "".join(f"{network}.{group}{host}\n" for host in range(5))
        (self._folder / "new-hosts.txt").write_text(hosts)
        # For its first 5 s, a coordinator with a new disk looks for keys in every group, started or not.
        time.sleep(5)
        self.run(ADD)
        for table in tomllib.loads(self.file.read_text())["node"]:
            if table.get("group") == group:
                self._cluster.adopt(table)
        self.run(START)

    def remove_with_streams(self, group=0):
        self.run(f"moehub group remove {group} --and-saved-streams --wait 0", succeeds=False)
        self.run(REMOVE_COORDINATORS.replace("remove 0", f"remove {group} --lose-streams"))


def fingerprint_at(node, name):
    return node.get(f"/v1/models/{name}").json()["fingerprint"]


def references(cluster, answers, model):
    return [line["token_ids"] for line in cluster.reference([answer.body for answer in answers], model)]


def usage_total(cluster, operator):
    done = moehub("usage", "--config", operator.file, "--api-key", cluster.api_key, "--json")
    total = json.loads(done.stdout)["total"]
    return total["requests"], total["completion_tokens"]


def check_goes_on_until_cancelled(cluster, response, body):
    def tokens_of_old_group():
        return cluster.node("c1").status()["counters"]["tokens"]

    so_far = tokens_of_old_group()
    wait_until(lambda: tokens_of_old_group() > so_far + 100, "the old group to go on")
    assert cluster.gateway.cancel(response.stream_id).status == 200
    assert response.read().error["code"] == "cancelled"
    assert response.tokens == cluster.expected(body | {"max_tokens": len(response.tokens)})


# c0 and w0 are old, and c3 and w4 new.
@pytest.mark.parametrize("killed", [[], ["c0", "w4"], ["w0", "c3"]], ids="+".join)
def test_a_change_of_model(start_cluster, tmp_path, killed):
    cluster = start_cluster("--gateway", "--keys", rtt_ms=2, set="reader_grace_s=0")
    gateway, new = cluster.gateway, tmp_path / "new"
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", new)
    operator = Operator(cluster, tmp_path, new, "--set layout=spans")
    old_fingerprint = fingerprint_at(gateway, "tiny")

    with Users(cluster) as users:
        operator.start_new_group()
        operator.run("for node in $(cut -d' ' -f2 new-nodes.txt); do moehub wait $node; done")
        before = users.next_answers()
        endless = completion(1, max_tokens=30_000)
        running = gateway.stream(endless).read(3)
        operator.run(SWITCH)
        for name in killed:
            cluster.node(name).kill()
        wait_until(lambda: fingerprint_at(gateway, "tiny") != old_fingerprint, "the gateway to switch")
        after = users.next_answers()

        # Its reader leaves, but may return, so the old workers must stay.
        running.close()
        old = cluster.node("c1")
        wait_until(lambda: old.status()["running_streams"] == 0, "the old group to compute nothing")
        operator.run("moehub group remove 0 --wait 0", succeeds=False)
        check_goes_on_until_cancelled(cluster, gateway.resume(running.stream_id), endless)
        operator.run(REMOVE_WORKERS)
        after += users.next_answers()
        for answer in before:
            assert gateway.resume(answer.id).read().tokens == answer.tokens
            if answer.headers:
                assert users.ask(answer.body, answer.headers).id == answer.id

        operator.remove_with_streams()
        after += users.next_answers()

    assert [answer.tokens for answer in before] == references(cluster, before, cluster.model)
    assert [answer.tokens for answer in after] == references(cluster, after, new)
    both = [references(cluster, users.answers, model) for model in (cluster.model, new)]
    for answer, *either in zip(users.answers, *both, strict=True):
        assert answer.tokens in either
    left = tomllib.loads(operator.file.read_text())
    assert left["model"] == str(new) and not {"group", "models"} & left.keys()


def test_a_change_of_cut(start_cluster, tmp_path):
    cluster = start_cluster("--gateway", "--keys", rtt_ms=2)
    operator = Operator(cluster, tmp_path, cluster.model, "--set layout=per-layer")
    with Users(cluster) as users:
        operator.start_new_group()
        before = users.next_answers()
        endless = completion(1, max_tokens=30_000)
        running = cluster.gateway.stream(endless).read(3)
        operator.run("moehub group remove 0", succeeds=False)
        operator.run(SWITCH)
        operator.run("moehub group remove 0 --wait 0", succeeds=False)
        check_goes_on_until_cancelled(cluster, running, endless)
        operator.run(REMOVE_WORKERS)
        users.next_answers()
        for answer in before:
            assert cluster.gateway.resume(answer.id).read().tokens == answer.tokens
        operator.remove_with_streams()
        users.next_answers()
    assert [answer.tokens for answer in users.answers] == references(cluster, users.answers, cluster.model)
    assert cluster.node("c3").status()["layout"]["kind"] == "per-layer"
    tokens = sum(len(answer.tokens) for answer in [*users.answers, running])
    assert usage_total(cluster, operator) == (len(users.answers) + 1, tokens)


def test_a_removed_groups_usage_counts_once_and_outlasts_its_heir(start_cluster):
    cluster = start_cluster("--keys", groups=3, workers=6)
    file = cluster.dir / "cluster.toml"
    cluster.wait_calm()
    ana = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ana").stdout.strip()
    for number, node in enumerate(cluster.coordinators):
        assert len(node.stream(completion(number, max_tokens=7)).read().tokens) == 7

    def run(*arguments, config=file):
        return moehub(*arguments, "--config", config, "--api-key", cluster.api_key).stdout

    def usage():
        return json.loads(run("usage", "--json"))

    before = usage()
    assert (before["total"]["requests"], before["total"]["completion_tokens"]) == (9, 63)
    heirs = cluster.coordinators[6:]
    for group in (0, 1):
        run("group", "switch", "--from", group, "--to", 2)
        unpushed = shutil.copy(file, cluster.dir / "unpushed.toml")
        run("group", "remove", group, "--and-saved-streams", "--lose-streams", config=unpushed)
        assert usage() == before
        run("group", "remove", group, "--and-saved-streams", "--lose-streams")
        for node in cluster.coordinators[3 * group : 3 * group + 3]:
            node.kill()
        for node in cluster.coordinators[3 * group + 3 :]:
            wait_until(lambda node=node, group=group: group not in node.get("/usage").json()["groups"])
        assert usage() == before

    for node in heirs:
        node.kill()
    for node in heirs:
        node.restart()
    wait_until(lambda: all(node.healthy() and node.get("/usage").status == 200 for node in heirs))
    assert usage() == before
    shown = heirs[0].get("/usage", key=ana).json()["removed_groups"]
    assert len(shown) == 2 and {name for group in shown for name in group["keys"]} <= {"ana"}
    assert heirs[0].post("/admin/usage", [], key=ana).status == 403
    for wrong in ({"keys": 1}, {"since": 1e300}, {"group": 70_000}, {"keys": {"ana": {"requests": -1}}}):
        assert heirs[0].post("/admin/usage", [{"group": 0, "since": 1, "keys": {}} | wrong]).status == 400
