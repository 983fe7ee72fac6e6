# A new cluster was called healthy before it had groups

**Found by** CI at `819c7a5b`, where `promise_evacuation_that_was_called_off_is_not_audited` failed by chance, and the whole landing was refused.

**How it showed.** The case ran `status --wait`, stopped the store, and evacuated a region. The evacuation was refused, since the target had no
open group, and none could open without the store. That repeated in 1 of 22 runs of 0.4.0, and in none of 93 of `819c7a5b`.

**Cause.** `status` looked at each group that the catalog lists. Until the driver has placed a region's first groups there are none to look at, so
nothing was wrong. The driver waits for the lake to check the catalog, so the window is up to a round long. Reopening a region has the same
window. Any script that waits for a new cluster could go on too early.

**Fix.** An open region that has active edges and no group, open or being founded, is a problem. A jurisdiction with too few edges is already
reported as that.

**Tests.** `cluster/promise_new_cluster_is_healthy_before_it_has_groups` starts the lake last and asks without a pause. It failed 6 times of 6
before the fix. `an_open_region_whose_groups_have_yet_to_be_placed_is_named` has no timing.

**Wrong guesses.** That a move needs the store, or that a ping had timed out. The case threw the evacuation's error away, and CI kept no logs, so a
case that breaks off now prints the end of each node's log.

**Beside it.** Repeating the case ran out of ports. The cases' kit took a port for used while a closed connection lingered on it, so each cluster held
one of only 100 runs of ports for a minute after its end. It now probes as the nodes bind, and has 200 runs.
