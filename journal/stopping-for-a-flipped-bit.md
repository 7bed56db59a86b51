# Stopping for a flipped bit

A node that finds a flipped bit can trust nothing else in its memory. This page is about what it does then.

| Question | Chosen | Rejected |
|---|---|---|
| Drain or exit | Exit at once. To the others it is a crash, which they already survive | A drain computes more with that memory. Reloading one part leaves a bad machine in service |
| Which thread stops it | The one that found the flip. Any others wait for ever | Telling the main thread needs a lane, and the finder may be that lane or hold it up |
| A disk or log that hangs | Two new threads write, and the finder exits after a second at most | Writing in place could keep a suspect node alive |
| Where to count | A text file in `data_dir`, which an operator can read and delete | Workers have no stream store |
| How long three in a day keep it down | Until the file is deleted | If the count lapsed, a reboot would bring the machine back, and so would a wrong clock |
| How systemd learns that | An exit status of its own, in `RestartPreventExitStatus` | A start limit would also give up on nodes that should restart for ever |

## The alert for a node that stays down

A node tells its count with its other facts, after the restart. Coordinators keep a node's last report while it is down. A node that refuses to start has told them of two flips,
so the alert is already raised, and it stays raised while the node is down. It looks back 15 days, which is Prometheus's usual retention, since a coordinator that restarts forgets the report.

A node that nobody restarts after its first flip raises only `MoehubNodeDown`. Its log and its file have the cause. A worker whose `data_dir` cannot be written counts nothing, and logs that.

## ECC

Preflight believes the kernel's EDAC driver first, and then SMBIOS's memory arrays. Hypervisors make those tables up, so they are ignored in a virtual machine.
Both readers were tested only on made-up files, since no real host was at hand.
