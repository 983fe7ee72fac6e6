# A newer backup loses its catalog to one that was restored from an older

**Found by** the tester of the lake's fixes. A cluster is restored from one backup, and a newer one is then put in its bucket. The reseed succeeds. The audit entries between the two are gone, and so is the past of a database that only the newer knows as deleted.

**Cause.** The restored catalog has the later time and epoch, so it wins. It lists one of the store's databases, so `is_catalog_a_newcomer` doesn't refuse it. The reseed relearns only live databases.

**Fixed** by [merging the two catalogs](../merging-catalogs.md). Refusing a catalog that lacks any of the store's databases would also refuse one that was only put back, which a reseed must mend.

**Test.** `loss_reseed_of_a_newer_backup_keeps_the_older_ones_catalog`.
