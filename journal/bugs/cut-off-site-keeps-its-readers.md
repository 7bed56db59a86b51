# A coordinator that was cut off with its site kept its readers waiting

Rank 3, fixed.

Found by the independent check (a model), before copies were spread by site in any release.

**How it showed.** One site of three was cut off. Its coordinator's readers got only keep-alives for the whole 27 s, though the other sites served and a resumable `unavailable` is promised after 3 s.

**Cause.** A coordinator without a majority took its peers to serve only if a worker heard one, or a layer was missing. Its own site's workers held every layer and heard nobody else, so it took its peers for dead.

**Fix.** It also takes them to serve if half of the group's workers or more are out of reach, or if a majority of the coordinators stand on sites of which no node answers. The first rule alone missed a site with one coordinator and most of the workers: a worker is a witness only for its own site. Its readers of other groups' streams are then sent away after 3 s too, where trying each coordinator had taken up to 13.

**A wrong first try** at that part acted on one instant's health, also in gateways, and gave up answers that would have gone on. It went in without a run of the simulator, which failed 2% of its seeds.

**Cost.** If most coordinators really die with half of the workers, or with all the nodes of their sites, readers are sent away after 3 s instead of being paused. They can resume.

**Limit.** The second rule needs the nodes' `site` in the cluster file. Without it, a cut that takes away only two coordinators cannot be told from their death.

**Test.** `Liveness.ACoordinatorThatIsCutOffWithItsSiteTakesTheOthersToServe`, `Sites.ACutOffSiteWithMostWorkersIsNotTakenForTwoDeadCoordinators` and `RelayTest.ANodeThatIsCutOffSoonSendsAMovedReaderAway`.
