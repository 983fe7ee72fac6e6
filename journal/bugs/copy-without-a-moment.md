# Over HTTP, a copy with no moment lacked acknowledged writes

**Found by:** the review of 0.3.0.

**How it showed:** A fork made straight after a write lacked that write.

**Cause:** A moment that was left out meant the newest snapshot. Only the command sent `now`.

**Fix:** For a fork or an export it means `now`.

**Data that it has reached:** The source has the writes: make the copy again.

**Cost:** Such a call waits a second or two for the lake, and needs the home.

**Test:** `loss_fork_over_http_misses_acknowledged_writes`.
