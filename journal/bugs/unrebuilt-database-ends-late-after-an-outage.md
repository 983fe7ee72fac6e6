# A database that was not rebuilt ends late if it is deleted in an outage (open)

**Found by** the tester of the lake's fixes. A reseed could not rebuild it, and it was deleted while the store was down. Queries at times between the delete and the store's return have its rows.

**Cause.** No home logs its delete. A lake node ends it when it can, at that time, and nothing holds completeness back for it.

**Not attempted,** for lack of time. Dating the end at the delete would change moments that may have been answered, so the delete would have to hold completeness back.

**Test.** `wrong_unrebuilt_database_deleted_in_an_outage_is_live_until_its_end`, which is expected to fail.
