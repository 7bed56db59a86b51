# A newcomer's trial of the manual

**The question.** Can somebody who has not seen the code install a cluster and connect a client from the manual alone? A model tried it on 0.14.0, reading the README,
`docs/` and `--help`. No person has. It could, after the stumbles below.

The hosts were six namespaces of one overloaded Zen 5 machine, with a real `sshd` and the tests' stand-in for systemd. They served `tiny`. Granite ran under `moehub up`, with four workers.
The program and the package were built already, so `make demo`, `make chat` and `make test` were not tried. Nor was Codex CLI.

## What held

Every shell and Python example of [the clients' page](../docs/using/clients.md) ran as written. A Granite answer whose worker and coordinator were killed at token 25 of 90 equalled an undisturbed one.

Four clients called the deployed gateway over HTTPS, with the SDK's retries off, and compared each answer with `moehub reference`. Meanwhile:

| The operator | `deploy` |
|---|---|
| Killed it while installing (before the load), and with a coordinator and then a worker drained | Went on from there. Until then the node stayed drained |
| Changed a setting, once with two deploys at once | Restarted the nodes in turn |
| Cut a host off | Restarted nothing until `--skip` named it |
| Filled a disk before the package, and two before a key | Stopped with the cause, left the old keys file whole, and went on later |
| Added two workers, one of which could not reach its peers | Stopped at preflight for that one, and named the links |
| Removed a worker, and replaced a dead coordinator | Did as the manual says |
| Gave a worker a port that it could not use | Stopped there with its log, and recovered with the old file |

At the last count 3,875 answers were right, and none was wrong or cut. Seven connections failed, in four bursts that matched restarts of the gateway. Eight requests got 503 while two coordinators' disks were full.

`init` read hosts files with CRLF, a byte order mark and comments. It refused UTF-16, commas and a repeated host, and said why.
The status named a worker behind a throttled link, missing layers and low disks, and the troubleshooting page had a row for each.

## Stumbles that the manual now avoids

- The Granite example used the README's folder, which holds another model, and started no gateway, which the clients' page needs. It also called `pip` outside a virtual environment, which Debian 12 forbids.
- `sudo -u moehub moehub import` cannot read a checkpoint in a private home folder.
- A user whose `ssh` has never met the hosts gets `Host key verification failed` from all of them.
- The troubleshooting page's `preflight` command lacked `--name`, and did not say where to run it.
- "The number of tokens received" did not say how to count them.

## Faults that it found

The [next section](#the-fixes) says what became of each.

| Fault | To repeat it |
|---|---|
| A gateway gives 503 `outcome_unknown`, "no coordinator of group 0 can be reached from here", while two are up and name the real cause | `up --preset tiny --workers 4 --gateway`; kill both holders of a span, and c0; send a request |
| A removed host that is out of reach is forgotten after two warnings. It then keeps its nodes, the secret and the TLS key | Cut a host off, take it out of the file, deploy until the warning stops, reconnect it and deploy |
| Every coordinator's row says "too little disk space", even one whose own disk has room | Fill the disks of two coordinators |
| Preflight's advice names `--config cluster.toml`, which is not where `deploy` was run | Deploy a cluster whose layout is not the best for its network |
| The status says that "a revoked key may still work" when keys files differ, although [keys](../docs/operating/keys.md#changing-keys) says that a revocation holds whatever the copies say | Add a key, and deploy it to only some coordinators |
| `deploy --dry-run` says "There is nothing to do" beside its errors when it reached no host | Run it as a user without the hosts' keys |

## The fixes

Each has a test on real processes that fails with the program from before it.

| Fault | Cause | Fix |
|---|---|---|
| The gateway's reason | It tries the dead coordinator last, and keeps no refusal of the others | While its news of the group is fresh, it says that each has refused or is out of reach, and names missing layers. Only the text changed, so the code is still `outcome_unknown` |
| The forgotten host | Only the cluster files on other hosts named it, and a restart replaced the last of those | `deploy` lists it in `former-hosts.txt` before it changes any host, with a mark of its secret, which may change meanwhile |
| The disk | One flag stands for its own disk and its peers' | The text names both. [It cannot yet say which](bugs/status-does-not-say-whose-disk-is-low.md) |
| Preflight's advice | The name was fixed in the text | Preflight names the file that it read, and `deploy` puts the operator's in place of the host's copy |
| The keys | The text still described revocations by file alone | It warns that a new key may work only at some nodes |
| The dry run | An empty plan had one wording | It says that there is no plan, or nothing to do on the other hosts |

The first try at the gateway's reason asked whether any coordinator in the group's news was `serving`, and changed nothing: there the word means only that it has caught up.
Keeping the last refusal with the request would name every cause, and not only missing layers. It was left, since it changes a header that 64 files include, just before a release.

Remembering hosts for longer exposed another fault. A drain goes by name, so a returning host's old `w3` had the new `w3` drained. `deploy` now only stops a stray whose name another running node has.
A host that is taken out of `gateways.txt` is not listed: no cluster file ever named it.
