# Older clients keep their collations, conflict targets and cascades

**Problem.** Every version got the newest rules, and what was dropped lost its rules. Three cases showed that this changes what a live
version's statements mean: a `DELETE` took a newer collation and removed two rows where the client had found one, every upsert failed
once a unique index became partial, and a dropped table's `ON DELETE CASCADE` stopped, so a new job got a deleted one's photos.

**Weighed: refusing these releases.** It is the least code, but ORMs drop child tables, foreign key columns and unique constraints all the
time, and `--retire-before` would end the old clients at once. It would also refuse the usual way out of a failed unique index, which is a
release that drops it, while the version that the database is stuck on can't be retired. Only two rare forms are refused, below.

**Chosen.** A statement keeps its meaning, and rules that only refuse writes are still the newest version's.

| What | How |
| --- | --- |
| Collation | The client's lens marks the column, and SQLite asks `sqlite/src/clients.rs` which collation an expression has. Table and index definitions and triggers get the newest, as they do for a retype, so no b-tree depends on the client. The planner is kept from an index whose expression has such a column |
| Unique key | Storage keeps a plain index on it, whose b-tree is laid out as a unique one's. The lens of a client that had the key declares it `UNIQUE`, and a hook makes that count only for an insert with a conflict clause |
| Newer or ambiguous key | A `REPLACE` deleted a stranger by a key that its version never had, or whichever duplicate a former key found first. Both now fail the statement. The lens marks newer keys, and an insert tests them last, since saving a row again conflicts with itself in them |
| Foreign key of a dropped table or column | Storage keeps it with an action for every change, so it refuses nothing, and the pragmas don't list it. The lens of a client that has its columns gets it as it was declared |
| Restore of one table | Neither file declares a dropped table's or column's key, so the restore is given those that live versions have (`keys/dropped.rs`), and is refused if it would take their children's parents away |
| Trigger | The lens takes it from the last version that had what it is on, or all that it writes |

**Rejected on the way.**

- A truly unique index in the old lens. The planner would stop at the first of two duplicates that a newer client stored, and a delete
  could take the wrong entry out of the index.
- Making a dropped table's `NO ACTION` key cascade for newer clients. Their `REPLACE` of a parent, or a deferred delete and insert, would wipe
  children that an old client still has a parent for. Such children are [parted from their parent at the commit](dropped-keys.md) instead.
- Giving back a key whose parent is dropped and whose column stays. The newest version may have pointed that column at another table, and an
  old client's delete would then cascade into strangers.
- Giving back any trigger that names something dropped. Its successor may do the rest of its work, which would then be done twice.

**Refused.** A key's own `ON CONFLICT IGNORE` or `REPLACE`, which an index can't carry, and a unique index on an expression that can fail,
since keeping it would refuse newer clients' rows.

**Cost.** While a version that had a key is live, its index is kept up, and each migration that uses rows builds it again: stages leave it out, as
it could change the order of a copy. An older client's comparisons of a column with a newer collation scan the table, unless the column was a key.
In one run on a loaded machine, dropping a unique index on 200,000 rows took 0.36 s where it took 0.01 s, and left 11,565 pages in use where it left 5,822.

**Test.** `migrations/old_clients.rs` runs seeded releases, and compares the first version's client with stock SQLite on the first schema.
