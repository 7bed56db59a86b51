# A file of 0.13.1 with `api_lanes = 7` was refused

Rank 2, fixed.

Found in a check by a model, before any release.

**Seen.** No upgraded node or command could read the file: `api_lanes: must be a whole number from 1 to 6`.

**Cause.** [Fetching weights](../weights-from-peers.md#the-link) took the seventh API lane's number, and the setting's range shrank with it.

**Fix.** A 7 is read as 6. No other key has a narrower range than in 0.13.1.

**Test.** `test_a_released_file_with_seven_api_lanes_rolls`, in which an empty worker also asks an old coordinator whose lane 15 is an API lane.
