# Copies for reads of the past filled a lake node's disk for an hour

Found by a tester of 0.5.0, a model.

**How it showed.** With room for six copies, the seventh read of the past failed, and so did every later one, on an idle node.

**Cause.** Copies were evicted only past 20 GiB, whatever the disk had.

**Fix.** They take no more than they leave free, which is checked when one grows and once a minute. A copy's size isn't known before it is built.
So if the disk fills all the same, the others are evicted and it is built again.

**Cost.** A small disk keeps half as many copies.

**Test.** `stop_copies_of_the_past_fill_a_lake_nodes_disk_for_an_hour`.
