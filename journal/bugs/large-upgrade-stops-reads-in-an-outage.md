# A large upgrade stopped reads in an outage

Found by the testers and the review of 0.3.0. Case: `promise_large_upgrade_stops_reads_in_outage`.

**Cause.** Such an upgrade could commit only once the lake had its rows, and reads of the new version wait for it.

**Fix.** If a request needs the upgrade and the lake is away, the rows go through the log into the buffer, a part at a time.
So they are spooled, repaired, copied and moved like records, and no record is larger than before. The upgrade's record names each part
by a random key. The lake stores a part's receipt under that key, and takes the record only once it has them all. Parts of a try that
never commits are swept as any others are.

An upgrade that nobody waits for is still put off, since it would shorten the outage that other databases' writes can last. So is
one whose rows would leave less than an eighth of the buffer.

**Options that lost.** One record for all the rows once took a leader to 3.7 GB. Reading the new version from an upgrade that
has not committed would not be linearizable, as an older client's next write would come before the migration. Receipts that the
edge keeps would have to follow a move, and the target of a move that fails would wait for ever for a record that it never gets.

**Formats.** The log has a new last item, and records a new last event. Stored data reads as before.

**Cost.** A reseed that
finds such a record before the lake has its parts replaces it, so that database's history then has a gap.

**Tests.** The case, which now also reads the lake afterwards. In the edge's scenarios: `p9_a_backfill_that_a_read_needs_waits_for_the_lake_in_the_buffer`,
and the two tests after it.
