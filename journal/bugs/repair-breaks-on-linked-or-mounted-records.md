# Repair failed if the records folder was a mount point, and stranded erased text if it was a link

Rank 2, fixed.

**Found in** a check by a model, which gave `records` a disk of its own and damaged it.

**Cause.** The salvage built its new store beside the folder and exchanged the two. A mount point cannot be exchanged, a link was replaced instead of its target, and some file systems have no such call.

**Fix.** The new store is built inside the folder. Its name says whether it is a draft, is whole, or is being moved in, so a start completes a salvage that was cut short.

**Cost.** None.

**Tests.** `RocksFolder.ALinkedFolderIsRepairedWhereItIs`, `AMountPointIsRepairedWhereItIs` and `ASalvageThatWasCutShortAmongItsFilesIsCompleted`.
