# An edge whose network flapped got its groups back each time

**Found** by a tester of an earlier release, a model. An edge was cut off for 3 s in every 10. It got its groups back after each cut, and failed their writes at the next.

**Cause.** The rule for an edge that keeps stalling saw only pauses of the process. An edge that is cut off goes on running, and resigns by itself before it hears of its successor, so it never counted as ousted either.

**Fix.** A time in which an edge hears no peer counts as a stall. It counts against the edge if a group that it resigned for want of a majority has elected another leader without its vote, so an outage that all share counts against nobody.
From the second time on it leads nothing, until it has gone 15 s without one. Each relapse doubles that, and a spare replaces it if the fault lasts.
An edge used to be let back as soon as its peers seemed unable to spare it, which they always do from inside a cut. That now waits until it has heard somebody for 2 s.

**Costs.** An edge that is cut off twice in ten minutes gets its groups back 15 s later than before.

**Tests.** `members/stop_edge_whose_network_flaps_gets_its_groups_back_each_time`, `a_node_whose_network_flaps_stays_aside_for_as_long_as_it_does` and `outages_of_the_whole_network_count_against_nobody`.
