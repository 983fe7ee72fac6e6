# A database that moved and was deleted in an outage stays in the lake (open)

**Found by** the tester of the operator's tools. With the store down, a database moves and is deleted. Its new region then loses its disks. Reseeds succeed, and analysts keep its rows.

**Cause.** The lake's last record is the seal of a group that is in step. `see_to_the_homeless` ends a deleted database only if that group is in doubt, whatever the seal's target, or if some group remembers the delete.

**Not attempted,** for lack of time to test a change that deletes. `never_to_end` could take the catalog's word for a finished delete too, as it already checks every buffer.

**Test.** `wrong_database_moved_and_deleted_in_an_outage_stays_in_the_lake`, which is expected to fail.
