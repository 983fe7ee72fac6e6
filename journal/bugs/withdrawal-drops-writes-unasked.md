# A withdrawal drops clients' writes without asking

- **Found by:** a review of 0.5.0's known limits, by a model
- **How it showed:** A client wrote to a column that a release had added. `schema rollout --withdraw` took the column away, and only the past had the value.
- **Cause:** Only a release that moved data needed `--abandon-writes`.
- **Fix:** Each database's header notes the first release whose additions no client has written (`engine/src/upgrade/additions.rs`). Before it publishes a withdrawal, control asks
  the homes, through the call for a dry run. A database counts if its header says that a client wrote, and a scan finds a value other than the default.
  The withdrawal's plan lists what was not abandoned, so a home fails the upgrade of a database that the question missed. `PRAGMA abandon_writes` mends that.
- **Tried and dropped:** These went no further than a design. Asking whenever a release adds something would make the option a habit. A scan alone takes every backfill for a client's write.
  A fact in the group's log would cost each database memory, and would not survive a fork. Fencing writes while the homes are asked needs a second round, and ends with a change of leader.
- **Cost:** A withdrawal waits for one more round of calls, and up to 6 s for a silent group. A write compares the columns that no client has written yet.
  A database whose clients did write leaves the withdrawn version without a shortcut.
- **Limits:** The header has one version and no columns, so a client's write to one addition makes the withdrawal ask for that release's backfilled ones too.
  In a copy the fact is unknown, so any value counts when the homes are asked, and none fails the upgrade. Until an update is finalized, a withdrawal only asks.
- **Tests:** `loss_withdrawal_drops_writes_to_a_new_column_unasked`, `loss_withdrawal_drops_the_writes_of_a_region_that_it_could_not_ask`, and `additions.rs` among the engine's tests.

## What the fix missed

A tester, which was a model, found these.

- Any mention in a trigger made a virtual table count as computed, so its rows were dropped unasked. Now it takes an insert by a table's trigger (`loss_withdrawal_drops_clients_rows_in_a_virtual_table_*`).
- A write by a database's own trigger counted as computed. Now it is a client's, if any own trigger names the table (`loss_withdrawal_drops_what_clients_wrote_through_a_trigger`).
- Writes behind a search index of other tables made the withdrawal ask for the release's backfills. They no longer count (`promise_withdrawal_is_refused_for_a_backfill_beside_a_search_index`).
- Still open: a computed default, such as `CURRENT_TIMESTAMP`, counts as a client's value. The changed row doesn't show which it was, and asking loses nothing (`promise_withdrawal_is_refused_for_a_default_*`).
