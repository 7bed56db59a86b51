# A revoked admin's key made itself valid again

Rank 1, fixed.

**Found by** the project's own review, as a limit. An independent tester, a model, then showed it on real processes.

**Showed** A key was revoked while one coordinator was down. With that one, one wiped disk and the third down, the key read
`/status`, ran `declare-lost --accept-loss`, and from then on got completions.

**Cause** Routes for outages went by whatever the nodes in reach knew. Giving up the third disk then ended the very doubt that
kept the key out. `drain`, `undrain`, `/metrics` and `POST /admin/keys` were open too, also through a gateway.

**Fix** `ApiServer::serve` lets no key past without a majority's word, on any route. Routes for outages take the key that is made
from the cluster's secret, and commands send that when the admin's key is refused for this reason. A node cannot know of a
revocation that it missed, so nothing weaker works. Sending the secret first was rejected, since the log would no longer name the
admin. A key given by `--api-key` is not replaced.

**Cost** In an outage the commands need the cluster file and its secret, no gateway or status page helps, and a scrape shows only
`moehub_serving`.

**Test** `test_only_the_secret_opens_a_route_while_nobody_vouches_for_keys`, which reads the table of routes, and
`KeyFacts.WithoutAMajorityNoRouteTakesAKey`.
