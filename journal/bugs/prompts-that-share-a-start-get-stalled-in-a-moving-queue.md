# A prompt that shared its start with another got `stalled` in a queue that moved

Rank 3, fixed.

A model that tested the cluster under load found it. Behind 300 prompts of other coordinators, the first of two was answered and the second
failed.

**Cause.** A runner's word that other hubs' pieces move reached the first prompt's readers, but not its followers.

**Fix.** One sweep of the hub decides which streams are only waiting their turn, and tells both their readers and their followers.

**Test.** `FairWaits.FollowersAreToldWhetherOtherHubsPiecesMove`.
