# A replaced worker's layers got no second copy, since old parts filled the disks

Rank 2, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** Each disk had the room that the manual asks for. After a replacement no worker could change its part, and the next worker's death stopped the service for good.

**Cause.** Nothing deleted the files of a part that had moved away.

**Fix.** A worker whose disk is short deletes the files of parts that it does not hold, and only those that another node has.
It first moves them out of the folder, and only then asks. Otherwise two nodes could each delete a file because the other has it, or a node that shares the folder could vouch for the very file.
What is not deleted is put back, also by the next process after a kill.
The first version let a peer vouch by size alone, which could delete the last intact copy. A holder now reads the file and checks each tensor, one file at a time, so making room costs one read of what is deleted. A node of 0.14.0 cannot vouch, and is given up on after a minute.
It also deleted the files of a part that another worker in the same folder held. A second tester, a model, showed both faults. Workers now claim their files by locks on the folder, until they next load a part.
A first version deleted just enough, and forgot that files take whole blocks, so the fetch still failed. It would also have left each disk at the edge of its reserve.
Deleting at each move was rejected, since those files make a move back quick and spread the sources.

**Tests.** `test_files_of_other_parts_give_way_on_a_full_disk_unless_no_other_node_has_them`, `FilesInUse.AClaimShowsToOthers...` and `FetchingFromTwo.DeletesNothingIfThatWouldNotMakeRoom`.
