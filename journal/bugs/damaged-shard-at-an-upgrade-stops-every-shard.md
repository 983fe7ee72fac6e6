# One damaged shard at an upgrade from 0.2.0 stopped every shard

**Found by** the tester of the fixes of edges and reseeds, as `stop_one_damaged_file_at_an_update_stops_every_shard`, which needs the binary of 0.2.0.
With one shard's files missing, none of 24 databases' writes reached the lake.

**Cause.** It came with [the comparison of each group of 0.2.0 with the store](store-put-back-at-an-update-from-0-2-0-goes-unnoticed.md). That reads every
shard's positions, tried again on any error, and held the group's shipments meanwhile.

**Fix.** A record that continues its database's log is right to take, whatever the comparison finds. Only two things must wait: the group's word that a time is complete, and the
snapshot in its receipt, after which it is never compared again. So while the comparison meets a damaged object, shipments are taken without the first, and answered without the second.
The group itself then remembers that it is still to be compared, and nothing new is stored. That a group has shipped no longer shows that another node compared it: it
must also have vouched for a time, or been reseeded.

**Options that lost.** Passing over the shard would let the lake lack its rows and answer as if it had them. A finding for each shard, kept in `head`, changes a stored format.

**Cost.** Until the file is mended, the lake calls no new time complete. A database is read at a snapshot, or at a time before its last record.

**Tests.** `a_damaged_shard_at_an_update_from_0_2_0_stops_no_other` and `an_old_store_is_noticed_once_a_shard_that_was_damaged_at_the_update_is_mended`, on a fixture that 0.2.0 wrote.
