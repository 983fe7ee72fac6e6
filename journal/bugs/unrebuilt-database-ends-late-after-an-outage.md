# A database that was not rebuilt ends late if it is deleted in an outage

**Found by** the tester of the lake's fixes. A reseed could not rebuild it, and it was deleted while the store was down. Queries at times between the delete and the store's return have its rows.

**Cause.** No home logs its delete. A lake node ends it when it can, at that time, and nothing holds completeness back for it.

**Fix.** Dating the end at the delete would change moments that may have been answered, so the delete has to hold completeness back, as a home's does. When a group rejoins, the reseed leaves it a stub for each
database that it could not rebuild: a name, and the lake's last record. The group logs a stub's delete as that database's next record, and `status` names its stubs. Each reseed of the group replaces them.
A hidden database with no pages was the other design. Moves, listings and the next reseed would all have had to tell it from a copy that is being filled.

**Data that it reached.** A database that an earlier version failed to rebuild gets its stub at the next reseed. Until then a lake node still ends it late.

**Tests.** `wrong_unrebuilt_database_deleted_in_an_outage_is_live_until_its_end` and `promise_status_is_silent_about_a_database_that_was_not_rebuilt`.
