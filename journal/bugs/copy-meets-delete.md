# A copy whose source was deleted meanwhile had no rows

**Found by:** the tester of releases.

**How it showed:** An export or a fork succeeded, and was empty.

**Cause:** It waited for the lake to reach the home's last record, and took the state that the lake had by then, which
was the deletion.

**Fix:** That wait gives the state before the deletion.

**Data that it has reached:** Make such a copy again, from a moment before the deletion.

**Cost:** None.

**Test:** `loss_copy_that_meets_a_delete_is_empty`.
