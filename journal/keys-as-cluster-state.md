# Keys as the cluster's state

## The problem

In 0.9.0 each node read its own keys file, and coordinators told each other what their files had revoked, first-hand and in
memory only. Three wrong answers followed, each seen on real processes:

- Revoke a key in c2's file, see 401 everywhere, kill c2 and restart c0. The key got a completion from c0, although c1 ran and refused it.
- `key set --no-admin` in one file left the key an admin at the other two.
- `key add` gave a former user's name, and so their streams, to another whenever the file had lost the name and usage could not be read.

In each, the command had exited with 0.

## What is replicated

| Option | For | Against |
|---|---|---|
| Whole files, the newest winning | No `push` | Edits by hand and files of earlier releases have no version, and a stale copy that is edited becomes the newest |
| Keys too as rows | No `push` for a new key | A key that is merely taken out of every file, as 0.7.0 and any templating tool do it, would go on working |
| A log with a leader | One order for everything | A second protocol, for changes that need no order |
| **Only what is taken away, as facts that merge by maximum** | Files and `push` work as before; no vote | A revocation cannot be undone |

The facts are rows of the ledger: a revoked hash; a stamped value for each of a key's four terms; the first key of each name.
The first plan had one version for all of a key's terms. Then `key set --max-streams` on a stale copy makes a newer version that still says
`admin = true`, and the lost role returns. So each term has its own stamp. A stamp is the command's time, and the command
stamps again, higher, if the cluster shows a later one.

The stamps are in `[history]` tables, because 0.9.0 refuses a key's table with an unknown field but ignores other tables.
Proposing every file's roles, with the lesser winning, would have been simpler. But then no role could ever be given by editing a file
that no command wrote. Only stamped terms are proposed.

## When a change holds

A command saves its facts on a majority of **every** group, so that **any** group's majority can vouch. A node notes the time as of
which its facts are complete, dated by when it asked. It admits a request only if that is at most 2 s before the request came, and the
command waits those 2 s. Comparing with the request's arrival, not with the present, means that slow links delay requests but never starve them.

- *Asking a majority for each request* needs no lease, but adds a round trip to every first token. A revocation is rare, so it pays instead.
- *Each node asking a majority itself* was the first design. A gateway with one working link must be served, and a
  coordinator whose group is down would need links to a whole other group. So an answer carries the age of its sender's own
  vouch, and questions ride on links that gossip and gateways keep anyway. Ages only grow along a loop.
- *Refusing at once when the lease has ended* would give 503 after every freeze and start. Requests wait 3 s, as they do for a majority elsewhere.

## Which disks count

The ledger's own rule, a majority of disks that cannot have forgotten, is safe but refuses too much. With one coordinator
dead and another's disk replaced, 0.9.0 serves new requests, and that had to stay. Counting any majority is wrong: revoke while c2 is down, wipe
c0, lose c1, start c2, and nothing that runs knows.

The two differ in whether the intact member can have missed something, and it needs a witness for that.

| Witness | Fault |
|---|---|
| Time: it was alone for less than a command takes | Replacing a disk takes minutes |
| It never restarted or froze, and no worker that it heard spoke of another coordinator serving. This was built first | The other two can confirm with the other workers, or with none. The command then succeeded in a test; the 200 that can follow was only reasoned. Workers also speak of a dead coordinator for a second, which made for false alarms |
| **A quorum of workers** | A command fails while a coordinator and most of its workers are away |

After saving, a coordinator sets an alarm in its roll calls, and workers count those. A command succeeds if every coordinator has the
change, or half of the workers have answered such a call. A member may vouch with any majority while *more* than half of the workers show the boot and count
that they had when it was last in an intact majority. The two sets meet. Nothing is stored or timed, since a worker's restart looks like an alarm.

A new group has a majority of empty disks, which soon count as intact. So a coordinator whose disk was suspect saves that it is in
doubt, and clears that only when it has been vouched for. At a cluster's first start nobody can vouch; it is enough then that a majority of every
group has nothing to add. Letting the lowest-numbered group go first would start a cluster with a group missing, but would let that group, once
restored, overrule the others.

## Names

A random owner for each new key needs no call at all. But `moehub erase NAME`, usage and the logs find an owner from the name, and the
name itself would still be given away. Instead the first coordinator to see a key claims its name, before admitting it. A key that was made
for a new user is refused if the name is another's, so even `--offline` is safe. Owners of streams and usage with no claim count as
former names, which covers 0.7.0. That fact is the lowest possible, so a true claim that arrives late replaces it.

## The command

It proves itself with a hash of the cluster's secret, which opens only its own route. With admins' keys alone, the manual's commands would have needed
a new variable, and a lost or revoked admin's key could not be replaced.

`key add` must work before a cluster has run, and from outside a stopped cluster looks the same. A new file therefore says `unused = true`
until a command reaches a cluster with it. `key revoke` gets no such leniency, since nothing would make up for it later.

## Who cannot vouch in 0.14.0

| Cannot vouch | Until |
|---|---|
| Two coordinators of three, of which one has an empty, old or salvaged disk | The third returns or is [given up](../docs/operating/troubleshooting.md#a-coordinator-is-lost), or another group vouches |
| Empty disks that have never served | Every coordinator of the group has started or is given up, or another group vouches |
| A new or restored group | It has heard from a group that can, or from a majority of every group. One that is lost for good must be [forgotten](../docs/reference/scaling.md#which-groups-exist) |

The first case has an exception. The sound coordinator, and over half of the workers that it hears, must have run ever since it was last in an intact majority. If no change was confirmed meanwhile, the two can vouch.
