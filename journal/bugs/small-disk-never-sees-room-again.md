# An edge on a smaller disk never saw room again

- **Found by:** Independent testers, which were models.
- **How it showed:** It reported 0 B until a restart.
- **Cause:** Ballast from a larger disk needed no refill, so it stayed marked as drawn.
- **Fix:** Drawn ballast always looks for room.
- **Cost and limits:** None.
- **Tests:** `ballast_from_a_larger_disk_sees_room_again`.
