"""`moehub deploy`, from the built package to machines with a real sshd."""

import contextlib
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until
from machines import PATH, Machines, needs_machines
from procedures import commands_of
from random_checkpoints import write_checkpoint

HOME = "/home/moehub-ops"
BODY = completion(1, prompt_tokens=10, max_tokens=60, temperature=0.2, stream=True)
# Whatever took this for shell syntax would leave a file.
AWKWARD_MODEL = '/srv/moehub/it\'s $(touch pwned) `touch pwned`; a "model" *'


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    config = Path(MOEHUB).parent / "CPackConfig.cmake"
    subprocess.run(["cpack", "--config", config, "-G", "DEB", "-B", folder], check=True)
    (deb,) = folder.glob("*.deb")
    return deb


class Operator:
    """Works on the first machine, as a user with sudo."""

    def __init__(self, machines, package, model, place, hosts):
        self.home = machines[0]
        self.package = shutil.copy(package, self.home.path(HOME)).rpartition("/")[2]
        self.home.path(f"{HOME}/hosts.txt").write_text("".join(f"{it.address}\n" for it in machines[:hosts]))
        self.home.run("dpkg", "--install", self.package)
        self.put_model(model, place)
        self.config = self.home.path(f"{HOME}/cluster/cluster.toml")
        self.key = None

    def put_model(self, model, place):
        """Answers are that model's from now on."""
        self.home.run("cp", "-r", "--no-preserve=mode", model, place)
        self.home.run("chown", "-R", "moehub:moehub", place)
        self.expected = json.loads(moehub("reference", "--model", model, input=json.dumps(BODY)).stdout)[
            "token_ids"
        ]

    def argv(self, *arguments):
        return "env", "MOEHUB_CONFIG=cluster/cluster.toml", *arguments

    def moehub(self, *arguments, check=True):
        return self.home.run(*self.argv("moehub", *arguments), user="moehub-ops", check=check)

    def deploy(self, *arguments, check=True):
        return self.moehub("deploy", "--wait", int(PATIENCE), *arguments, check=check)

    def follow(self, block):
        variables = ["NEW=/srv/moehub/other", "OPTIONS=--memory 2GiB", f"MOEHUB_API_KEY={self.key}"]
        return self.home.run(*self.argv(*variables, "sh", "-ec", block), user="moehub-ops").stdout

    def status(self):
        return json.loads(self.moehub("status", "--json", "--api-key", self.key).stdout)

    def ask(self, gateway, key=None):
        """The status of a request, or 0 if none came. An answer that begins must be whole and right."""
        curl = ["curl", "-sS", "--cacert", self.config.with_name("authority.pem"), "--json", json.dumps(BODY)]
        curl += ["-w", "%{http_code}", "-H", f"Authorization: Bearer {key or self.key}"]
        argv = self.home.on_its_network(*curl, f"https://{gateway.address}:8080/v1/completions")
        done = subprocess.run(
            argv, env={"PATH": PATH}, capture_output=True, text=True, timeout=5 * PATIENCE, check=False
        )
        status = int(done.stdout[-3:])
        if status == 200:
            assert "data: [DONE]" in done.stdout, done
            chunks = map(json.loads, re.findall("^data: ({.*)", done.stdout, re.M))
            assert [
                token for chunk in chunks for token in chunk["choices"][0].get("token_ids", [])
            ] == self.expected
        return status

    @contextlib.contextmanager
    def users(self, gateway, refusals=()):
        """They ask again and again. A gateway's restart closes its port for a moment."""
        over = threading.Event()

        def use():
            statuses = [self.ask(gateway)]
            while not over.wait(0.05):
                statuses.append(self.ask(gateway))
            return statuses

        with ThreadPoolExecutor() as pool:
            users = [pool.submit(use) for _ in range(2)]
            try:
                yield
            finally:
                over.set()
        for user in users:
            assert {200} <= set(user.result()) <= {0, 200, *refusals}


def files_on(machine):
    return {path.name for path in machine.path("/etc/moehub").iterdir()}


def in_turn(*units):
    return [f"{what} {unit}" for unit in units for what in ("stop", "start")]


@contextlib.contextmanager
def installed(package, tmp_path, count, hosts, place=AWKWARD_MODEL):
    """The manual's commands, with an imported model that only the first host has."""
    moehub("import", write_checkpoint(tmp_path / "checkpoint", "qwen3_moe"), "--out", tmp_path / "model")
    with Machines(tmp_path, count) as machines:
        operator = Operator(machines, package, tmp_path / "model", place, hosts)
        (block,) = (block for block in commands_of("operations.md") if "moehub init" in block)
        _, initialise, deploy = block.replace("/srv/moehub/model", shlex.quote(place)).strip().splitlines()
        initialise = initialise.replace("32GiB", "2GiB").replace("--threads 8", "--set planned_streams=8")

        def run(command):
            return operator.home.run("sh", "-c", command, user="moehub-ops").stdout

        operator.key = run(f"{initialise} --set rtt_ms=4 --set spans=2").split()[-1]
        assert "Clients call https://10.64.0.1:8080/v1" in run(deploy)
        yield operator, machines
        assert not any(it.path(folder + "/pwned").exists() for it in machines for folder in ("", HOME))


@needs_machines
def test_three_commands_give_a_cluster_that_then_gains_and_loses_a_worker(package, tmp_path):
    with installed(package, tmp_path, 6, hosts=4) as (operator, machines):
        first, second, _, worker, added, gateway = machines
        assert operator.ask(first) == 200
        assert [event[6] for event in machines.new_events()] == list("wwwcccg")
        of_a_worker = {"cluster.toml", "secret", "authority.pem"}
        of_an_api = {"keys.toml", "cert.pem", "key.pem"}
        assert (files_on(worker), files_on(second)) == (of_a_worker, of_a_worker | of_an_api)
        assert worker.run("stat", "-c", "%U %a", "/etc/moehub/secret").stdout == "moehub 600\n"
        assert list(worker.path(AWKWARD_MODEL).glob("layer-*.safetensors"))

        again = operator.deploy("--package", operator.package)
        assert "Update" not in again.stdout and not machines.new_events()

        assert "Added w3" in operator.moehub("worker", "add", added.address).stdout
        with operator.config.with_name("gateways.txt").open("a") as gateways:
            gateways.write(f"moehub-ops@{gateway.address}\r\n")
        plan = operator.deploy("--dry-run", "--package", operator.package).stdout
        assert (
            "Start w3" in plan and "run `moehub certify`" in plan and not added.path("/etc/moehub").exists()
        )
        operator.moehub("certify")
        key = operator.moehub(
            "key", "add", "--file", "cluster/keys.toml", "ana", "--api-key", operator.key
        ).stdout
        refused = operator.deploy("--package", operator.package, check=False)
        assert (
            refused.returncode == 1 and "--yes" in refused.stderr and not added.path("/etc/moehub").exists()
        )
        with operator.users(first):
            operator.deploy("--package", operator.package, "--yes")
        assert machines.new_events() == ["start w3", *in_turn("c0", "c1", "c2", "gateway"), "start gateway"]
        assert files_on(gateway) == of_an_api | {"cluster.toml", "gateway-secret", "authority.pem"}
        assert operator.ask(gateway, key.strip()) == 200

        operator.moehub("worker", "remove", "w2")
        with operator.users(gateway):
            operator.deploy("--yes")
        assert machines.new_events() == ["stop w2"] and files_on(worker) == {"cluster.toml"}
        left = dict.fromkeys(["c0", "c1", "c2", "w0", "w1", "w3"], "up")
        wait_until(lambda: {it["name"]: it["state"] for it in operator.status()["nodes"]} == left, str(left))


@needs_machines
def test_a_deploy_goes_on_after_a_missed_host_a_kill_and_a_node_that_does_not_start(package, tmp_path):
    with installed(package, tmp_path, 4, hosts=4, place="/srv/moehub/model") as (operator, machines):
        first, second, third, last = machines
        machines.new_events()
        operator.moehub("plan", "--write", "--set", "stall_timeout_s=40")
        operator.config.symlink_to(operator.config.rename(operator.config.with_name("current.toml")).name)
        last.stop_sshd()
        missed = operator.deploy("--yes", check=False)
        assert missed.returncode == 1 and re.findall("^NOT UPDATED: (.*)", missed.stdout, re.M) == [
            last.address
        ]
        copy = second.path("/etc/moehub/cluster.toml")
        assert not copy.is_symlink() and "stall_timeout_s" in copy.read_text()
        assert not machines.new_events()
        last.start_sshd()

        with operator.users(first):
            argv = operator.argv("sh", "-c", "echo $$; exec moehub deploy --yes")
            argv = first.argv(*argv, user="moehub-ops")
            with third.stalling("w1"), subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as run:
                pid = run.stdout.readline().strip()
                next(line for line in run.stdout if line.startswith("Carrying it out"))
                next(line for line in run.stdout if "restart w1" in line)
                first.run("kill", "-KILL", pid)
            operator.deploy("--yes")
        events = machines.new_events()
        # The kill may have come just as w1 was being restarted.
        assert list(dict.fromkeys(events)) == in_turn("c0", "c1", "c2", "w0", "w1", "w2", "gateway")
        assert all(events.count(event) == 1 for event in events if not event.endswith("w1"))
        wait_until(lambda: not operator.status()["pending_changes"], "the setting to be in force")

        taken = f"{second.address}:22"
        operator.moehub("plan", "--write", "--set", f"w0.api={taken}", "--set", "w1.threads=2")
        failed = operator.deploy("--yes", check=False)
        assert "w0 does not stay up" in failed.stderr and taken in failed.stderr
        assert "preflight failed for w0" in operator.deploy("--yes", check=False).stderr
        assert machines.new_events() == in_turn("w0")
        assert operator.ask(first) == 200
        operator.moehub("plan", "--write", "--set", f"w0.api={second.address}:8002")
        operator.deploy("--yes")
        assert machines.new_events() == ["start w0", *in_turn("w1")]


@needs_machines
def test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure(package, tmp_path):
    with installed(package, tmp_path, 4, hosts=4, place="/srv/moehub/model") as (operator, machines):
        first, second, third, last = machines
        second.run("cat", "/srv/moehub/model/manifest.json", user="moehub-ops")
        operator.moehub("plan", "--write", "--set", "w2.threads=2")
        last.path("/run/units/jobs").write_text("7 moehub-clock.service start running\n")
        with last.stalling("w2"):
            stalled = operator.moehub("deploy", "--yes", "--wait", 15, check=False)
        assert stalled.returncode == 1 and last.address in stalled.stderr
        assert "moehub-clock" in stalled.stdout and "moehub-clock" in stalled.stderr
        wait_until(lambda: {it["state"] for it in operator.status()["nodes"]} == {"up"}, "w2 to be put back")

        operator.deploy("--yes", "--skip", third.address)
        operator.moehub("plan", "--write", "--set", "c1.data_dir=/srv/not-mounted/c1")
        failed = operator.deploy("--yes", "--all-at-once", "--skip", last.address, check=False)
        assert "c1 does not stay up" in failed.stderr
        operator.moehub("plan", "--write", "--set", "c1.data_dir=/var/tmp/c1")
        assert "would not see /var/tmp/c1" in operator.deploy("--yes", check=False).stdout
        assert operator.ask(first) == 200


@needs_machines
@pytest.mark.xfail(reason="journal/bugs/going-back-by-deploy-stops-after-a-kill.md", strict=True)
def test_a_deploy_reaches_a_host_whose_replaced_program_can_no_longer_start(package, tmp_path):
    with installed(package, tmp_path, 4, hosts=4, place="/srv/moehub/model") as (operator, machines):
        replace = "cd /usr/bin && cp moehub new && chmod a-x moehub && mv new moehub"
        machines[3].run("sh", "-c", replace)
        assert "NOT UPDATED" not in operator.deploy("--yes", "--files-only", check=False).stdout


def import_another_model(operator, folder):
    checkpoint = write_checkpoint(folder / "other-checkpoint", "granitemoe")
    moehub("import", checkpoint, "--out", folder / "other")
    before = operator.expected
    operator.put_model(folder / "other", "/srv/moehub/other")
    assert operator.expected != before


@needs_machines
def test_a_path_that_is_used_again_puts_no_other_model_in_service(package, tmp_path):
    place = "/srv/moehub/model"
    with installed(package, tmp_path, 4, hosts=4, place=place) as (operator, machines):
        first, *others = machines
        machines.new_events()
        moehub("import", tmp_path / "checkpoint", "--out", tmp_path / "next", "--expert-bits", 4)
        first.run("mv", place, "/srv/moehub/served")
        first.run("cp", "-r", tmp_path / "next", place)
        refused = operator.deploy("--all-at-once", "--restart", "--yes", check=False)
        assert refused.returncode == 1 and f"holds another model on {others[0].address}" in refused.stderr

        for machine in others:
            machine.run("mv", place, "/srv/moehub/served")
        unfinished = operator.deploy("--yes", check=False)
        assert unfinished.returncode == 1 and "runs another model than its folder" in unfinished.stderr
        assert not machines.new_events() and operator.ask(first) == 200


@needs_machines
def test_the_manuals_steps_change_the_model_while_serving(package, tmp_path):
    with installed(package, tmp_path, 6, hosts=3, place="/srv/moehub/model") as (operator, machines):
        first, second, third, *new_hosts = machines
        import_another_model(operator, tmp_path)
        lines = "".join(f"{it.address} rack={number}\n" for number, it in enumerate(new_hosts))
        first.path(f"{HOME}/new-hosts.txt").write_text(lines)

        add, start, switch, remove_workers, remove_all = commands_of("changing-the-model.md", "While serving")
        operator.follow(add + start + switch)
        machines.new_events()
        third.stop_sshd()
        operator.moehub("group", "remove", 0, "--api-key", operator.key)
        assert operator.deploy("--yes", check=False).returncode == 1
        third.start_sshd()
        operator.follow(remove_workers)
        assert [event for event in machines.new_events() if "gateway" not in event] == ["stop w0", "stop w1"]
        assert operator.ask(first) == 200

        operator.moehub(
            "group", "remove", 0, "--and-saved-streams", "--lose-streams", "--api-key", operator.key
        )
        third.stop_sshd()
        assert f"{third.address} has left the cluster file, and may still run" in operator.follow(remove_all)
        assert {"stop c0", "stop c1"} <= set(machines.new_events()) and files_on(second) == {"cluster.toml"}
        third.start_sshd()
        operator.follow(remove_all)
        assert machines.new_events() == ["stop c2"] and operator.ask(first) == 200


@needs_machines
def test_a_model_changed_in_place_and_another_secret_restart_every_node_at_once(package, tmp_path):
    with installed(package, tmp_path, 3, hosts=3, place="/srv/moehub/model") as (operator, machines):
        first, second, _ = machines
        at_once = ["stop"] * 5 + ["start"] * 5 + ["stop", "start"]
        import_another_model(operator, tmp_path)
        machines.new_events()
        operator.follow("".join(commands_of("changing-the-model.md", "In place")))
        assert [event.split()[0] for event in machines.new_events()] == at_once
        assert operator.ask(first) == 200

        secret = operator.config.with_name("secret")
        secret.write_text(secret.read_text().strip()[::-1] + "\n")
        assert "--all-at-once" in operator.deploy("--yes", check=False).stderr
        assert second.path("/etc/moehub/secret").read_text() != secret.read_text()
        operator.deploy("--yes", "--all-at-once")
        assert [event.split()[0] for event in machines.new_events()] == at_once
        assert operator.ask(first) == 200


def package_of(program, package, folder):
    """The package with another release's program and version."""
    root = folder / "root"
    subprocess.run(["dpkg-deb", "--raw-extract", package, root], check=True)
    subprocess.run(["strip", "-o", root / "usr/bin/moehub", program], check=True)
    shutil.copytree(Path(program).with_name("lib"), root / "usr/lib/moehub", dirs_exist_ok=True)
    control, version = root / "DEBIAN/control", moehub("--version", program=program).stdout.split()[-1]
    control.write_text(re.sub("(?m)^Version: .*", f"Version: {version}", control.read_text()))
    subprocess.run(["dpkg-deb", "-Znone", "--build", root, folder / "last.deb"], check=True)
    return folder / "last.deb"


@needs_machines
@pytest.mark.rebuilds
def test_an_upgrade_restarts_a_group_in_step_in_turn(package, last_program, tmp_path):
    model = tmp_path / "model"
    moehub("synth", "--preset=scale", "--expert-bits=4", "--no-weights", "--out", model, program=last_program)
    shape = {"num_hidden_layers": 2, "num_experts": 8}
    (model / "config.json").write_text(json.dumps(json.loads((model / "config.json").read_text()) | shape))
    with Machines(tmp_path, 4) as machines:
        operator = Operator(machines, package, model, "/srv/moehub/model", 4)
        shutil.copy(package_of(last_program, package, tmp_path), operator.home.path(HOME))
        operator.home.run("dpkg", "--install", "last.deb")
        options = [
            "--hosts",
            "hosts.txt",
            "--model",
            "/srv/moehub/model",
            "--memory",
            "2GiB",
            "--out",
            "cluster",
        ]
        for setting in ("layout=mixed", "spans=1", "planned_streams=8", "rtt_ms=15"):
            options += ["--set", setting]
        operator.key = operator.moehub("init", *options).stdout.split()[-1]
        operator.config.with_name("gateways.txt").write_text(machines[0].address)
        operator.deploy("--package", "last.deb")
        machines.new_events()

        operator.home.run("dpkg", "--install", operator.package)
        with operator.users(machines[0]):
            operator.deploy("--package", operator.package, "--yes")
        events = [re.sub(r"w\d", "w", event) for event in machines.new_events()]
        assert events == in_turn("c0", "c1", "c2", "w", "w", "w", "gateway")
        assert {node["version"] for node in operator.status()["nodes"]} == {
            moehub("--version").stdout.split()[-1]
        }
        assert operator.ask(machines[0]) == 200


@pytest.fixture
def folder(tmp_path):
    """A cluster's files, and an ssh that only notes its arguments."""
    (tmp_path / "hosts.txt").write_text("one\ntwo\nthree\n2001:db8::4\n")
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    moehub("init", "--hosts", "hosts.txt", "--model", "model", "--memory", "4GiB", "--out", ".", cwd=tmp_path)
    (tmp_path / "ssh").write_text('#!/bin/sh\nshift $(($# - 3)); echo "$1 $2" >> calls; exit 255\n')
    (tmp_path / "ssh").chmod(0o755)
    return tmp_path


def run_in(folder, *arguments):
    env = os.environ | {"PATH": f"{folder}:{os.environ['PATH']}", "MOEHUB_CONFIG": "cluster.toml"}
    return moehub(*arguments, cwd=folder, env=env, check=False)


def test_hosts_reach_ssh_only_as_plain_names(folder):
    assert run_in(folder, "deploy").stdout.count("NOT UPDATED") == 4
    assert sorted((folder / "calls").read_text().splitlines()) == [
        "-- 2001:db8::4",
        "-- one",
        "-- three",
        "-- two",
    ]
    (folder / "calls").unlink()
    config = (folder / "cluster.toml").read_text()
    for host in ("-oProxyCommand=true", "a;b", "$(true)", "`true`", "a|b", "a%h", "-l@b", "a@-b", "a@b@c"):
        assert run_in(folder, "worker", "add", "--", host).returncode == 1
        (folder / "gateways.txt").write_text(host)
        assert "is not a host name" in run_in(folder, "deploy").stderr
        (folder / "gateways.txt").write_text("")
        (folder / "cluster.toml").write_text(config.replace('"three:', f'"{host}:'))
        assert run_in(folder, "deploy").returncode == 1
        (folder / "cluster.toml").write_text(config)
    assert not (folder / "calls").exists()


def test_files_that_no_node_could_use_go_to_no_host(folder):
    config, keys = folder / "cluster.toml", folder / "keys.toml"
    for file, edit, complaint in (
        (keys, lambda text: text + "[[", "keys.toml"),
        (config, lambda text: text.replace('"secret"', '"../secret"'), "beside the cluster file"),
        (config, lambda text: re.sub('memory = ".*"', 'memory = "1MiB"', text), "no node could start"),
    ):
        original = file.read_text()
        file.write_text(edit(original))
        assert complaint in run_in(folder, "deploy", "--files-only").stderr
        file.write_text(original)
    assert "not" in run_in(folder, "deploy", "--package", "hosts.txt").stderr
    assert not (folder / "calls").exists()


def test_workers_are_added_and_removed_without_toml(folder):
    config = folder / "cluster.toml"
    config.write_text("# Ours.\n" + config.read_text())
    assert (
        "Added w3 on five to group 0, with 1.0 GB"
        in run_in(folder, "worker", "add", "five", "--set", "memory=1000MB").stdout
    )
    assert "Added s0 on six as a spare" in run_in(folder, "worker", "add", "six", "rack=2", "--spare").stdout
    assert run_in(folder, "nodes").stdout.endswith("five w3\nsix s0\n") and "# Ours." in config.read_text()
    for name in ("w0", "w1"):
        assert run_in(folder, "worker", "remove", name).returncode == 0
    before = config.read_text()
    for arguments, complaint in {
        "add five": "already runs w3",
        "add seven site=north": "every host a site",
        "add seven --group 4": "no such group",
        "add seven --set colour=red": "colour",
        "remove c0": "no worker called c0",
    }.items():
        assert complaint in run_in(folder, "worker", *arguments.split()).stderr
    assert config.read_text() == before


def test_a_dry_run_that_reached_no_host_does_not_say_that_all_is_well(folder):
    said = run_in(folder, "deploy", "--dry-run").stdout
    assert "There is no plan" in said and "nothing to do" not in said


def pretend(folder, **nodes_by_host):
    """These hosts answer from now on: they run those nodes, from the folder's files as they are now."""
    (folder / "ssh").write_text('#!/bin/sh\nshift $(($# - 2)); cat > /dev/null; cat "$1.says" || exit 255\n')
    files = [f"file {hashlib.sha256((folder / 'secret').read_bytes()).hexdigest()} secret"]
    files += [f"toml {line}" for line in (folder / "cluster.toml").read_text().splitlines()]
    for host, nodes in nodes_by_host.items():
        lines = [f"machine {host}", "version 0.14.0", *files]
        for node in nodes.split():
            lines += [f"unit moehub@{node}", "running", *files]
        (folder / f"{host}.says").write_text("\n".join([*lines, "end\n"]))


def test_a_removed_host_is_remembered_until_it_answers_or_is_given_up(folder):
    run_in(folder, "worker", "add", "five")
    pretend(folder, two="c1 w0", five="w3")
    cut_off = (folder / "five.says").rename(folder / "cut-off")
    run_in(folder, "worker", "remove", "w3")
    run_in(folder, "deploy", "--files-only")
    # No file on any host names it now, or has its secret, and another worker has its node's name.
    secret = folder / "secret"
    secret.write_text(secret.read_text().strip()[::-1] + "\n")
    assert "Added w3" in run_in(folder, "worker", "add", "six").stdout
    pretend(folder, two="c1 w0", six="w3")
    for _ in range(3):
        assert "five has left the cluster file" in run_in(folder, "deploy", "--yes").stdout

    cut_off.rename(folder / "five.says")
    plan = run_in(folder, "deploy", "--dry-run").stdout
    assert "Stop and disable w3 on five" in plan and "Drain" not in plan

    (folder / "five.says").unlink()
    former = folder / "former-hosts.txt"
    former.write_text("#" + former.read_text())
    for _ in range(2):
        assert "five" not in run_in(folder, "deploy", "--yes").stdout


def test_a_machine_of_another_cluster_is_refused_and_leads_to_none_of_its_hosts(folder):
    ours = {name: (folder / name).read_text() for name in ("cluster.toml", "secret")}
    theirs = re.sub('"(one|two|three):', r'"their-\1:', ours["cluster.toml"])
    (folder / "cluster.toml").write_text(theirs)
    (folder / "secret").write_text(ours["secret"].strip()[::-1] + "\n")
    pretend(folder, **{"2001:db8::4": "w2", "their-one": "c0"})
    for name, text in ours.items():
        (folder / name).write_text(text)
    pretend(folder, one="c0")
    refused = run_in(folder, "deploy", "--yes")
    assert "systemctl disable --now moehub@w2" in refused.stderr and "their-" not in refused.stdout
    files = run_in(folder, "deploy", "--files-only").stdout
    assert "NOT UPDATED: 2001:db8::4" in files and "NOT UPDATED: one" not in files


def test_a_login_that_a_busy_sshd_drops_is_tried_again(folder):
    pretend(folder, two="")
    drop = "mkdir $1.tried 2> /dev/null && echo kex_exchange_identification: closed >&2 && exit 255"
    (folder / "ssh").write_text((folder / "ssh").read_text().replace("cat > /dev/null", drop))
    said = run_in(folder, "deploy", "--dry-run").stdout
    assert "NOT UPDATED: one" in said and "NOT UPDATED: two" not in said


def test_the_advice_of_preflight_names_the_operators_file(folder):
    pretend(folder, two="")
    with (folder / "two.says").open("a") as says:
        says.write("warning  layout  moehub plan --config /etc/moehub/cluster.toml --write\n")
    said = run_in(folder, "deploy", "--config", "./cluster.toml").stdout
    assert "moehub plan --config ./cluster.toml --write" in said


@needs_machines
def test_a_host_that_was_removed_while_out_of_reach_gives_up_its_nodes_and_secret(package, tmp_path):
    with installed(package, tmp_path, 4, hosts=4, place="/srv/moehub/model") as (operator, machines):
        away, former = machines[3], operator.config.with_name("former-hosts.txt")
        away.stop_sshd()
        operator.moehub("worker", "remove", "w2")
        operator.deploy("--yes", "--restart", "--all-at-once")
        assert f"{away.address} has left the cluster file" in operator.deploy("--yes").stdout
        machines.new_events()
        away.start_sshd()
        operator.deploy("--yes")
        assert machines.new_events() == ["stop w2"] and files_on(away) == {"cluster.toml"}
        assert former.read_text() == "" and operator.ask(machines[0]) == 200
