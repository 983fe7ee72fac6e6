# A database that moved and was deleted in an outage stayed in the lake

**Found by** the tester of the operator's tools. With the store down, a database moves and is deleted. Its new region then loses its disks. Reseeds succeed, and analysts keep its rows.

**Cause.** The lake's last record is the seal of a group that is in step. `see_to_the_homeless` ended a deleted database only if that group was in doubt, whatever the seal's target, or if some group remembered the delete.

**Fix.** `never_to_end` also takes the catalog's word for a delete that has finished. As before, no group may hold the database or have a record of it in its buffer.

**Data that it reached.** Reseed again.

**Test.** `wrong_database_moved_and_deleted_in_an_outage_stays_in_the_lake`.
