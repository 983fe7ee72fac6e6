# A store that was put back at an upgrade from 0.2.0 went unnoticed

Found by the tester of the fixes of revocations and recovery. Case: `wrong_store_put_back_at_an_update_from_0_2_0_goes_unnoticed`, which needs
the binary of 0.2.0.

**How it showed.** The lake lacked the rows since the backup, answered as if it had them, and a reseed found nothing to do.

**Cause.** A group of 0.2.0 knows of no snapshot, so its shipments can't show that the lake is behind it.

**Fix.** Until such a group has had a receipt, a lake node takes nothing from it before comparing its databases' positions, its buffer and its deletes
with the store (`lake/src/inherited.rs`, `history/src/gaps.rs`). On a gap, the group's lost time is opened, and its shipments get the rift `Awaited`, so
`status` asks for a reseed. Homes serve meanwhile. No format or protocol changed.

**Options that lost.** The time up to which the lake has the group complete is also old after a plain outage. Comparing in the background would let
the lake call the lost time complete first. Leaving it to the lake node alone failed the test: a reseed in the first second passed over the catalog,
which had not heard yet. So the reseed compares such a group itself.

**Data that it reached.** A cluster that 0.3.0 has already run on has had its receipts, and is not compared. Its gap shows when one of those
databases is next written, as lag that a reseed ends.

**Cost.** At an upgrade from 0.2.0 or earlier, each group's first shipment waits for one scan of the lake's positions. While that scan fails,
the group's records wait in its buffer, [unless damage is the cause](damaged-shard-at-an-upgrade-stops-every-shard.md).

**Test.** `a_store_that_was_put_back_or_emptied_before_an_update_from_0_2_0_is_noticed_and_mended`, on a fixture that 0.2.0 wrote.
