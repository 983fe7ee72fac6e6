# An older client's write failed a version that a preview had shown

**Found by** a model that read the code, as a lead. An independent tester, a model, then showed it on a cluster, with three more of its kind:
`STRICT`, a rule on a new generated column, and a new foreign key that a backfill fills.

**How it showed.** A put-off upgrade added a column whose default breaks its `CHECK`, foreign key or unique index. The preview passed, as the
table was empty or the parent was there. An older client could then insert a row or delete the parent, and the real upgrade failed.

**Cause.** `App::pending` took a rule on nothing but new columns to concern no older write.

**Fix.** `effects/defaults.rs` adds the table, and a foreign key's parent, so those writes wait for the upgrade. A `CHECK` counts only if SQLite
doesn't pass the defaults, or they are computed. It is worked out when a version is first used, so stored versions have it too.

It also adds all columns of a table that becomes `STRICT` or ceases to be, the inputs of such a generated column, and the parent of any new key.

**Cost.** While such an upgrade is put off, older clients can't insert into or delete from those tables. That holds for a new key's
parent even if nothing fills the key.

**Test.** The edge's scenario `no_older_write_fails_the_default_of_a_version_that_reads_have_seen`. The case
`homes/wrong_old_writes_get_ahead_of_new_rules_of_a_put_off_upgrade` takes a minute, so CI leaves it out.
