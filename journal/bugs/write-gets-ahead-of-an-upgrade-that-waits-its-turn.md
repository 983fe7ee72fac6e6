# A write got ahead of an upgrade that waited its turn

Found by the tester of the core. Cases: `loss_write_gets_ahead_of_an_upgrade_that_waits_its_turn` and
`promise_lock_is_not_in_force_while_an_upgrade_waits_its_turn`.

**How it showed.** With no fault, a database's large upgrade waited for a neighbour's. A client that named no version read the old rows, and
wrote beneath the migration, which then multiplied its price by 100 and deleted its draft. Under a new lock it wrote text to an `INTEGER`
column, and a duplicate that stranded the database on a retired version.

**Cause.** An upgrade that is put off is listed as failed, and in a failed database no version means the one that it has.

**Fix.** While it is only put off, no version means the newest. Such a request gets `UNAVAILABLE`, and makes the upgrade one that a request needs,
which does without the lake. A stopped group is excepted, as it takes no writes and must be exported. A rehearsal whose failure could not be
listed is now repeated, or else the database could have stayed listed as put off.

**Data that it reached.** The migration's changes to such rows stand. The past has the rows as they were written.

**Cost.** Clients that name no version wait, even to read, for as long as the upgrade is put off: behind the large upgrades of the group's other
databases, or through an outage whose buffer can't hold it.

**Clients that name an older version** came before the migration too. Now only their writes that [commute with it](../release-records.md) do, and the others get `UNAVAILABLE`.

**Failed attempt.** Every request that may write was treated as one that names no version. The marked test passed. But that P9 test failed, as did
`p9_without_the_lake_a_backfill_is_put_off_and_an_index_is_not` and `large_databases_of_one_group_take_turns`: a database took no write from any client through an outage with an
empty buffer, or until all its large neighbours had had their turns. One that is put off for lack of disk would take none either, not even a delete. It was undone.
Holding the write only where the upgrade fits the buffer would mend the marked test and leave the bug everywhere else. Such writes are of the old version, and the
migration treats them as it does that client's earlier ones.

**Tests.** Both cases, and in the edge's scenarios `a_write_that_names_no_version_comes_after_an_upgrade_that_is_put_off`. Older clients have
`an_older_clients_write_comes_after_an_upgrade_that_is_put_off`. Three scenarios wrote with no version to show that writers are not held. They now name the old version,
and also require that the write succeeds.
