# A group in step links only one release

## The problem

The round of 0.14.0 has other messages than that of 0.13.1, and only one round is to be kept in the code. A node that misread a reply would give a wrong answer.
The coordinators must still roll, since they hold the saved streams, and so must every layout that is not in step.

## Options

| Option | For | Against |
|---|---|---|
| New kinds for the new messages, which an old node ignores | No rule is needed | Workers would look alive and answer nothing. Nothing would say why, and one forgotten kind is a wrong answer |
| Each hub keeps to the workers of its release, by the roster | No link is refused | 0.13.1 would not do so |
| Add the round to the hello's layout | 0.13.1 compares that too | Coordinators would refuse each other, and the whole group would stop |
| **Refuse the links that carry rounds** | It covers every message at once | Streams pause while the workers load |

Those links are a worker's, and those between two hubs. To a coordinator of the other release, the workers are then simply cut off. That is a fault which the simulator and the chaos runs
already make: the coordinator stays a member of the store, and its streams go to a peer that has the workers. So the upgrade needed no code in the engine or in membership.

0.13.1 does not know the rule, and would only see links that close at once. A worker in step therefore also gives its own version as the oldest that it serves beside.
The old coordinator then refuses it too, and names the two versions in its status.

## Tests

A unit test tries every pair of roles and lanes. Three tests start 0.13.1 with large 4-bit experts, under clients that never retry. One changes the workers together, there and back. One restarts them singly, so that both releases hold part
of the model. One rolls `spans`, which needs no rule. All answers must equal the reference, and usage must equal what the clients got.
With a model of two layers the streams paused for 1.1 s. A real model's pause is the time to load its weights, and was not measured.
