# Declaring most of the catalog's members dead failed, and was final

**How it showed.** Two of the catalog's three members were down. `cluster declare-dead` failed for both, as the catalog could not record it. They came back with sound disks, and the catalog never had a leader again.

**Cause.** The edges are told before the catalog, whose own group may be waiting for the dead node. The third member so shut out both others for good.

**Fix.** If the catalog doesn't answer, the call asks the edges who its voters are, and which of them they hold for dead. It is refused, before any edge is told, if the node is a voter and the voters that answer are no majority.
Recording the death first would bring back the wait that the call is there to end.

**Test.** `stop_declaring_two_catalog_members_dead_is_final`.
