# Deploying, and losing power

## The problem

The package and its unit had never been installed, and only the simulator had dropped an unsynced write. The simulator
runs neither RocksDB nor a kernel, so a missing `sync` flag in the real store would have passed every test. Killing a
process does not help: its writes stay in the page cache.

The plan was 16 cloud machines under the Fernhollow load. At first none could be had: requests for 17, 9 and 8
machines were all refused. The methods below were built in that time, and [machines came later](#on-16-machines).

## What was tried instead

| Method | Shows | Does not show | Speed |
|---|---|---|---|
| Network namespaces | Silent packet loss | Disks | Native |
| QEMU guests in software emulation, killed with SIGKILL | The package, systemd, boot order, a lost page cache | Any timing | 28 to 34 tokens/s in all on `tiny`; two minutes to boot |
| ext4 on a loop device, stopped by `EXT4_IOC_SHUTDOWN` without a journal flush | Lost unsynced writes under the real store | A drive that lies about its cache; torn sectors | Native: 400 users |

The third became `tests/cluster/saved_streams/test_power_loss.py`, because it takes 20 s and needs only root.

- **Reading a stream again proves little.** A lost token is computed again with the same value, so the history checker
  notices only a lost request. The test therefore reads streams back before any worker runs.
- **The first control was too blunt.** With every `fsync` removed, the restarted coordinators never came up, which says
  nothing about tokens. With only the record log's `fdatasync` removed, the checker reported `saved` and the read-back
  got 404.
- **An interrupted `moehub bench` does not read streams again**, so the first version checked less than it seemed to. It
  now asserts that the history was audited.
- **`mount -o loop` gave back the dead file system** once, because another mount namespace still held it. Each mount now
  takes a fresh loop device.
- At commit c4498e4 three of six full-size runs passed: every node (longest pause 13.1 s), one coordinator (148 ms) and
  the replacement (239 ms). One met the mount fault above. Two timed out in the warm-up, before any fault, on an overloaded
  machine. [Earlier trials](earlier-trials.md) has the next set, in which the replacement's pause was 2.2 s; why it differed is unknown.
- In two runs of that set the warm-up took about 40 s, before any fault. In the one history examined, requests were
  acknowledged at once, but first tokens came after as much as 35 s. The cause was not found.

## What the deployment found

The seven steps worked as written. The trouble was in what an operator does next.

| Found | Fix |
|---|---|
| Keys were added in `/etc/moehub`, but the cluster file was copied from `cluster/`. Repeating that copy, or setting up a new coordinator, would put back the first keys file and lock every user out | `cluster/` is the only copy that is edited, and one `rsync` function installs it |
| The example configuration ran HAProxy as root, and its port is the coordinators' | `user` and `group`; a comment |
| Nothing stopped or disabled the nodes when the package was removed | A `prerm` script |
| `systemd-analyze security` rated the unit 7.8, "exposed" | 1.9, with no capabilities and a system call filter. `ProtectSystem` stays `full`, since `data_dir` may be anywhere |
| The rolling restart needed a `host_of` that was left to the reader, and waited for ever after a failed `ssh` | It reads the host from the status, and stops |

### A second pass, with 16 hosts

A request for 17 one-core machines to repeat the deployment was refused. So the steps ran once in 16 network namespaces
that shared one root file system, with `rsync` copying locally and the unit's command run as its user. That leaves out
`ssh`, systemd, and files that differ between hosts. All 18 preflights passed. A key was refused, accepted after `push`,
and refused again once revoked, at the proxy and at each coordinator. The restart of every node took 76 s, and
[earlier trials](earlier-trials.md) has what clients saw. No step failed, but the page left things out:

| Found | Fix |
|---|---|
| A coordinator's drain took 9.5 s and a worker's under 1 s, with no word why | The page names `drain_time_s` |
| Preflight seemed to measure every link, but a worker sounds only the coordinators | The page says so. The check is unchanged |
| With `init`'s defaults every worker holds all of `fernhollow`, so a trial sends nothing between workers | The page gives the cap that spreads it |
| Nothing on revoking a key, on where the proxy's file goes, or on the access that `push` needs | Added |
| From reading the unit: its reload runs `kill`, which a minimal Debian lacks | The package depends on `procps` |

## On 16 machines

The first run of the faults in [earlier trials](earlier-trials.md#real-machines) failed: 190 of 637 streams broke `never-silent`. Every one fell silent at
the moment when all nodes lost power, and the cluster was serving its other 10 users 6 s later.

The flaw was in the load generator. It leaves a coordinator whose `/health` is unanswered only if another seems better, and
none did. Then the coordinators came back, `/health` was 200, and the clients went on waiting on connections that the other
end had forgotten. No local test could show this, because a killed process has its connections closed by the kernel.

Dropping a connection that is quiet for longer than `keep_alive_s` would also have excused a coordinator that really is
silent. So the generator sends TCP probes instead (a2d3a95): a rebooted machine answers with a reset, and a live one with
an acknowledgement that changes nothing. The same faults, load and limits then passed, in the only other run.

## The package on 16 machines

The page's steps worked on 16 machines, with TLS and the proxy. It did not say which names the certificate needs, how the rolling
restart's commands come to trust it, or what to run without systemd. `push` also lacked a `sync`.

**The example proxy broke `never-silent`.** It had the flaw that the load generator had had: a destroyed machine closes nothing, so
HAProxy kept its connections, and would have for 65 minutes. The client's own probes were answered by the proxy. The local test
kills a process, so it passed. One run had three sets of users while two coordinators' machines were destroyed:

| Users called | Streams | Silent for 60 s | Longest pause |
|---|---|---|---|
| The coordinators | 1,134 | 0 | 1.6 s |
| HAProxy as shipped in 0.2.0 | 515 | 77 | |
| HAProxy with TCP probes each second, two of which may go unanswered | 561 | 0 | 4.3 s |

`on-marked-down shutdown-sessions` was not tried. It would also notice a frozen process, which probes do not. But a coordinator that
drains or waits for a majority fails `/health` too, and its streams would be cut, including those of clients that cannot resume.

**A coordinator's drain paused its readers for up to 1.7 s**, against 83 ms in the namespaces. Nearly all of it lay between a
resume's start and its acknowledgement. On four local cores with `tiny` and 400 users, the same drain through HAProxy paused them
for 84 ms without TLS and 1,195 ms with it. There 300 new connections cost HAProxy 9 ms each, the generator 4 and a coordinator 2 to 4,
and a P-256 certificate saved little over RSA. Ending a drain's readers a few at a time would spread that; it was not built.

## What is off for secrecy

TLS stays on at that price, since keys and prompts cross the network. `--plain-http` is for a network that is encrypted anyway, and for a gateway on loopback, whose host
then needs no TLS key. Core dumps would hold the same secrets, so they need `MOEHUB_ALLOW_CORE_DUMPS`.

## The time of a keyed request

With an `Idempotency-Key`, `created` was 0. Two attempts can reach different coordinators, each can be acknowledged by
its own majority, and every replay must give the same events.

| Option | Why not |
|---|---|
| The earliest or latest stamp wins when copies merge | A client may already have seen the other |
| Round to the hour | The same, at the turn of the hour |
| Vote on the time | A second round of saving before every keyed request's first token, and new messages, for one field |

None was built. A version 7 UUID carries its own time, which is the same for every attempt, so such a key now gives a real
`created`. Other keys still give 0.

## A pause of 212 ms

On 16 machines of 4 cores, 10 of 65 worker changes had a pause of over 100 ms nearby, the worst 517 ms. So had quiet stretches, about as
often. In one pause of 212 ms a step had timed out after two workers stalled, and the first guess was a refused step that nobody sent
again. Five hundred simulated seeds of brief stalls, with and without restarts, produced no timeout.

The number was the clue: TCP waits at least 200 ms before it resends. One machine's loopback, dropping one packet in 1,000, showed the same pause:

| Least wait before a resend | Longest pause in two runs of 8 s |
|---|---|
| 200 ms everywhere | 213 and 214 ms |
| 20 ms on links | 210 and 211 ms |
| 20 ms on the API's connections | 90 and 44 ms |
| 20 ms on links and 50 on the API | 63 and 67 ms |
| 20 ms on both (ecc18a2) | 32 and 33 ms |

Links were the suspects, but hedging covers most of their losses; nothing covers a reader's connection. The fear with 20 ms was a client's
delayed acknowledgement, which takes 40. Without loss, at most 6 segments in 100,000 were resent.

The next set of machines was a third slower with the new build, and resent far more. Both builds then took turns on one set and made 105 and
107 tokens/s a stream, so it was the machines. With 0.1% loss there, the longest pause was 216 ms against 56.

Four of 50 worker changes still passed 100 ms, by up to 39. Each came 2 to 6 s after a worker had exited, while its machine's network stood
still. A plain program that frees 2 GiB does the same to those machines, for about 100 ms every 2.1 s, probably as they report free pages to
their host. Three of the four were on a machine that also ran a coordinator, whose readers no standby can help.
