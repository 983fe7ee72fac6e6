# A reseed left two homes for one database

**Found by** the tester of the lake's fixes. A region was put back to before a move out of it, made in its last second with the store down. The reseed found nothing to do. Both groups served the database, and a later reseed dropped a write to the old copy.

**Cause.** The reseed looked only into groups that had stopped, were out of step with the lake, or lacked databases. No witness had heard of this one's seal.

**Fix.** It also looks into a group that holds an unsealed copy of which another group has a later epoch (`history/src/reseed/outranked.rs`). A move that is under way has sealed its copy, and stops no group.

**Since then** [a move leaves its source's mark with the catalog](region-put-back-serves-a-deleted-database.md), so such a group stops by itself if it can reach that.

**Test.** `wrong_reseed_leaves_two_homes_after_a_lost_move`.
