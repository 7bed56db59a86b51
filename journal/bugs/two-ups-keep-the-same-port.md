# Two local clusters could keep the same port

Rank 3, fixed.

Found by CI, where `test_an_existing_folder_can_change_its_layout` failed once with "Address already in use". One test's
cluster was stopped, another picked some of its ports, and then both started again at the same moment.

`moehub up` keeps a saved port by binding it with `SO_REUSEADDR`, so that its node can listen there. That let a second
`up` keep it too whenever no node was listening: at a start, or while a node was down. Keepers now exclude each other
with an abstract socket for each port, so the second picks another port. This doubles the descriptors that `up` holds
for ports. A UDP socket on the same port was the first idea, but another program may rightly use that.

The tests' harness also holds the ports of a stopped cluster, and those that `free_port` gives, so that no other test
is given them.

Test: `PortKeeper.APortHasOneKeeperAtATimeEvenWhileNothingListens`. It replaces a line of the older test that expected
a second keeper to succeed.
