# A table that was made again was taken for a temporary one

**Found by** an independent tester, which was a model.

**How it showed.** A phone dropped a table, pushed and made it again. If another had made it first, the push was refused.

**Cause.** [The guard against temporary tables](push-does-not-say-what-file-it-is-from.md) went by the tables of the last pull.

**Fix.** The trail keeps the tables that applied changes have dropped. The push's own drops don't count, or a temporary table that it makes and drops would take the real one with it.

**Test.** `stop_second_phone_to_make_a_dropped_table_again`.
