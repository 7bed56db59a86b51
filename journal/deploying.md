# One command for installing, changing and upgrading

**The problem.** A trial on eight hosts needed eight steps and 23 lines of pasted shell to install, and a function from the manual for each change. The order of an
upgrade for a group in step existed only as prose. The shell also put host names into command lines, and told of a missed host only by a printed line.

## How it knows what to restart

A second run must go on where a killed one stopped, so it has to know what each running process started with.

| Option | Why not |
|---|---|
| Ask the cluster for `awaits_restart` and `version` | It sees no certificate, secret, free spare or gateway, and tells nothing while it is down or refuses a node |
| A list of finished steps on the operator's machine | It is wrong after any restart by systemd, and for a second operator |
| A stamp that `deploy` writes when it starts a unit | Every node that something else has started looks stale, so sending a key would roll the cluster |
| A mark "owes a restart", with the reason | An edit that is sent and then undone would still demand its restart, and for a model that means an outage |
| **Before changing `/etc/moehub`, copy it for each running process, under its pid, in `/run`** | Chosen. With no copy, the process started with the present files. A replaced program shows in `/proc/PID/exe` |

The copies also list the hosts that have left the cluster file, which is how their nodes get stopped.
Files that were sent by other means and still await a restart are not seen; `--restart` covers those.

The plan is then a pure function of the hosts' answers. `deploy_steps_test.cc` carries plans out on made-up hosts, cuts them short at random and checks the order of every action.

## What reaches a shell

Quoting each argument would work until one place forgot it, and depends on the login shell. So the remote command is one constant, the script is another, and every name, path and file follows as data on the
standard input. Only the host's name is an argument of `ssh`. That is checked for plain characters, because a user's `ProxyCommand` may expand it.

## Choices that were changed

- The first design stopped any node on a host that the file does not give it. A machine that is listed by address for its node and by name for its gateway would have lost its node and its secret.
  Hosts are now merged by boot id and mount namespace, and nothing is removed while some host is silent.
- Secrets were first removed in the same step as the new files came, so a leaving coordinator ran for 2 s without its keys. They now go after the stop.
- Preflight of a new group took 35 s, since it stayed for as long as anybody timed its link, and running groups always do. It now stays only for its peers.
- Gateways cannot be listed in the cluster file, since 0.13.1 ignores a file with an unknown key. They are in `gateways.txt` beside it.

## The tests' machines

Each is a set of namespaces with overlays in memory, a real `sshd`, `sudo` and `dpkg`. A real systemd would need the control groups of the machine that runs the tests,
so a stand-in runs each unit's own `ExecStart`. The `systemctl` options that the script uses have therefore not been run against systemd itself.
