# Releases during an outage filled the edges' memory

**Found by** the tester of the lake.

**How it showed.** `stop_releases_in_an_outage_fill_edge_memory`.

**Cause.** Every shipment carried every version that the lake had not confirmed, and unpacked them anew.

**Fix.** A shipment carries the oldest 32 at most, a group has at most 64 copies on their way, and the unpacked ones
are kept for the next shipment.

**Data that it reached.** None.

**Cost.** After an outage, the lake takes 32 versions a commit.

**Test.** `the_releases_of_an_outage_go_to_the_lake_a_few_at_a_time`.
