# Two coordinators of three refuse some requests until the third returns

Rank 2, open.

**Known** as limits, and listed as bugs by a model that compared them with the promises. Each gives 503, and never a wrong answer. No fix has been tried.

| State | Cause | A fix |
|---|---|---|
| One disk is empty or old, so keyed requests, follow-ups and `DELETE` wait | The absent one may hold the only copy of a confirmed write | None with three coordinators. Five bear it |
| The same in a new group whose third has never started | Two empty disks look like two that were wiped | `init` and `up` could leave a mark in each new folder, which is used once |
| Their clocks disagree and neither remembers the time, so new requests, deadlines and expiry wait | Either clock may be the right one | None for a request's date. A deadline could pass once both clocks have passed it |
| A key has named 10,000 unknown ids, and gets 503 for more | Each such 404 must be saved, and anyone can make up ids | None that keeps the 404 final and the disk bounded, unless a denial covered all of an owner's unacknowledged requests |

**Tests.** `TwoOfThree.*` are expected to fail.
