# A change of a key parts a moved row from its original

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** A newer client or a migration changed a primary key in a table's copy. Older clients kept the old key, and their acknowledged writes to that row reached nothing.
- **Cause:** Publishing lets triggers leave keys out, as clients seldom change them, but only older clients were then stopped. A trigger's `REPLACE` counted as passing a key on, though it leaves the old row.
  The check of migrations skipped keys, since a converted column's trigger reads its own row's key and is none the worse for a change.
- **Fix:** `lens/strays/keys.rs` gives every client a guard on each key by which former triggers find another table's row, unless an update's trigger deals with the row that had the old key.
  A migration may change such a key only if the same statement changes the original's.
- **Considered and dropped:** Refusing the contraction would meet most hand-written triggers, for a write that few apps make. Building on `Stray` would miss the clients that have both tables.
- **Cost:** Such a change fails until the original's versions are retired, also after a contraction that 0.5.0 published. A cascade from a parent's key is refused too, unless both are parts of one original.
- **Tests:** `versions/contractions.rs`, and the cases `loss_newer_clients_change_of_a_key_*` and `loss_migration_that_changes_a_moved_tables_keys_*`.
