# A dropped foreign key with no action

**Problem.** A release drops `photos`, whose key to `jobs` has no action. A newer client deletes a job, which the key may no longer refuse, and
the next job gets its id. An older client then saw the first job's photos under the second. The same went for `RESTRICT`, for a dropped column, for a
key that the client supplies, such as a login, and for a parent whose key was changed.

**Options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Refuse the release | No action is SQL's default, so most releases that drop a child table would have to retire every older version |
| A hidden `AUTOINCREMENT` on the parent | It does nothing for supplied keys, and the newest version would get other ids than SQLite gives |
| Refuse the new parent | The newer client can't see or remove the children, so that key would be barred until a retirement |
| Make the key cascade | A `REPLACE`, or a delete and an insert of the same row, would wipe children that still have their parent |
| A trigger after each delete | It misses the row that a `REPLACE` takes by another key, and fires with foreign keys off |
| A trigger that clears orphans before each insert | It needs an index on the children, and would take those that an older client inserts ahead of their parent |
| **Part the children from their parent as the transaction ends** | It gives a state that the older version could have reached, as that too had to remove the children to delete the parent |

**How.** The pre-update hook notes, in order, each parent key that is deleted or changed with foreign keys on, and each rowid that SQLite picks
after that. A rollback forgets them as it forgets captured rows. After the commit, and in the same record, `keys/loose` moves the children of changed
keys, and parts those whose key is missing or was picked again. They get NULL where that fits, and are deleted otherwise. No trigger fires. A migration does the same at
its file's end, unless 0.3.1 or earlier published it, since a replay must give the rows that it gave. Nothing new is stored, so clients' writes are covered for those versions too.

**Cost.** Children that can't take NULL are gone from the dropped table, and only history has them. A transaction that deletes parents runs one more statement for each 4,096 keys, and
one for each changed key. Each reads all the children if they have no index. The notes take about 20 bytes for each such parent, in memory even in a large upgrade.

**A virtual key** has no value in the hook, so its inputs are noted, and the key is computed from them as the transaction ends.

**A database's own key** to the dropped table used to hold its children back, with all the others of that statement. They now go, and the own rows are left as
they are, since the newest version lacks what they refer to. The statement is tried again with keys deferred, and with keys off if an action itself fails.
Refusing the newer client's delete was not taken, as the error would name nothing that it can see.

**Children that 0.3.1 left behind** stay until a client of any version gives a row their key, and are parted from it as that transaction ends
(`keys/loose/orphans.rs`). Those that the transaction wrote are spared, so an older client may still insert a child ahead of its parent. A sweep at the update was not
taken, as it would delete rows that older clients read. Nor was refusing the new row, which would stop every insert once SQLite picks such an id.
This holds only for keys that 0.3.1 or earlier dropped. Each transaction that inserts such parents reads the children, until it finds no orphan left, which the database's header records.

**Limits.** As in SQLite, a new row adopts orphans that were stored with foreign keys off, or if it is inserted with them off. A migration's row adopts those
of 0.3.1 too, since it may be putting their parents back.

**Tests.** `migrations/dropped_keys.rs`, `wrong_new_row_inherits_children_that_0_3_1_left_behind` and `wrong_newer_clients_delete_leaves_a_dropped_tables_children_to_a_new_row`.
