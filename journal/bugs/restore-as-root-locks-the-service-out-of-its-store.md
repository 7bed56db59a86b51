# A restore as root locked the service out of its store

Rank 3, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Root had unpacked the backup as its own. The restore succeeded, and the coordinator could not start.

**Cause.** The restore acted as the backup's owner.

**Fix.** It acts as the owner of the coordinator's folder, or of the nearest one above it, unless that is root. A backup that is somebody else's is first copied for that user.

**Cost.** Room for one more copy of the backup, in that case.

**Tests.** `test_root_restores_from_a_folder_that_the_service_cannot_read`, which needs root.
