# An overloaded edge stood aside, and its region collapsed

- **Found by:** Independent testers, which were models.
- **How it showed:** Most requests failed long after a burst.
- **Cause:** Only a thread at 85% of a core excused lateness, and nothing looked at the peers.
- **Fix:** A process that uses 0.3 cores is excused. An edge stays aside only while two peers are fit and keep up.
- **Cost and limits:** A slow edge that gets that much CPU is not noticed. Groups still go all at once.
- **Tests:** `a_node_takes_its_groups_back_from_peers_that_fall_behind_under_them` and its neighbours.

## Checked under load

Each edge had half a core, on a machine that was busy with builds.

| Run | Outcome |
| --- | --- |
| `stop_overloaded_edge_stands_aside_and_its_region_collapses`, three times running | No edge stood aside. Of 32,424 requests, none failed and 3 took over a second |
| `promise_stalling_edge_under_light_load_never_hands_over`, with no limit on cores | The slow edge stood aside after 2 s |
| 2,950 requests a second for 10 s, and then 740, where clients that wait for replies got 1,480 | It served 1,700 to 2,700, failed none, and was back to normal 4 s later |
| Costlier reads: 4,950 a second for 8 s, and then 680, where such clients got 850 | No edge stood aside, and it served about 850. The median took 26 s to fall below a second |

## The backlog after a burst (open)

The last run is no collapse. Requests wait in order for up to 10 s, and that backlog drains only by what the region has to spare.
Two changes were weighed, and not tried. Serving the newest first fails the requests of a short burst, which are all served today. Shortening the wait once a request has run out of it would
let one pause of 10 s turn a steady queue into steady refusals, each of which costs nearly as much as an answer. Either must also cover three queues: the thread's, the deferred calls and each database's slow reads.
The case `stop_region_stays_slow_long_after_a_burst_that_filled_its_queues` is expected to fail.
