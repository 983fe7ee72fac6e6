# A write-off uses LSNs again until an update is finalized (open)

- **Found by:** A model, by reading the fix for resumed databases.
- **Cause:** A member that runs 0.4.0 can't apply an entry which skips LSNs as it unseals a database.
- **Weighed, and not tried:** Refusing the write-off would stop a recovery in the middle of an update. Rebuilding the database from the lake skips them,
  but first gives up the source's sound copy, so damage in the lake, or a write-off without `--recover-to`, would lose it.
- **Why it takes a skip:** A cursor is a bare LSN. A listener that heard record N at the lost target, and one that heard it at the resumed source, send the same request,
  and only the first must be refused. So the source must never give out N.
- **Why version 2 can't have one:** The lake skips first, and any leader of the source must then do the same, including one that runs 0.4.0 or is rolled back to it. Of the calls that 0.4.0
  takes, `Unseal` goes on from the seal, and an offer or a recovery first drops the sealed copy. That leaves `Fix::Reseeded`, which needs the whole group halted. A write-off would then stop every database of a
  sound group in another region, and leave them stopped if it broke off. That is worse than the bug, which is 0.4.0's own behaviour and ends with `cluster finalize`.
- **Test:** The case `wrong_write_off_uses_lsns_again_before_an_update_is_finalized`, which is expected to fail.

## Marked ids, tried and thrown away

A proxy gave the resumed database's ids a leading zero, and refused any cursor past the seal that lacked one. That ran once, after a real write-off at cluster version 2, with the seal at 5.

| Listener | Today | With marks |
| --- | --- | --- |
| Has the lost cursor 10 | Goes on wrongly | Is refused |
| Sends back an id as it came | Goes on | Goes on |
| Resumes by an event's `lsn`, or by `db watch --after` | Goes on | Is refused |
| Reads, and listens after that position | Goes on | Is refused, three times of three |

The last two follow the manual, and reloading doesn't help them. Nobody knows how far the lost target got, so the refusal has no upper end and would last for good.
A node of 0.4.0 would also hand out unmarked ids, and check none.
