# A group that was new or down counted as not upgraded, and changed the others' answers

Rank 1, fixed.

**Found by** a tester of upgrades, a model, on real processes before the release. After `moehub group add`, or once a group had been dead for a minute, gpt-oss lost a call to `get_weather` under `stop: ["weather"]`, and `stop: ["."]` got 503.

**Cause.** Requests were made fit for 0.12.0 unless every row of the group table told of format 6. Rows had that only from live gossip.

**Fix.** The census keeps the highest format that all groups have had together. It is saved, and reaches new groups and gateways by gossip.

**Cost.** Four bytes a group in gossip. A cluster whose coordinators have never all been upgraded or declared lost still answers as 0.12.0 does, since an absent one may run it.

**Tests.** `test_stop_strings_skip_headers_while_another_group_is_down`.
