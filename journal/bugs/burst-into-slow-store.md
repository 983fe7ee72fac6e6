# Puts to a slow store timed out together, for ever

- **Found by:** the review of 0.3.0.
- **How it showed:** After a burst of 144 MB, a store that took 3 MB a second was sent the same files again and again.
- **Cases:** `stop_burst_into_slow_store_is_put_for_ever`.
- **Cause:** Each put was timed as if it had the link to itself, and a round began all of its puts at once.
- **Fix:** Puts of 256 KiB or more take turns, 32 MiB at a time, and each has time for those beside it. The library
  shows no progress of an upload, so that still needed about 1 MiB a second from each node. Now a large put that times out
  while reads are answered doubles the time of later ones, up to 16 times, and they go one by one. A fast put halves it again.
- **Data that it reached:** None was harmed.
- **Cost:** A large put that is never answered is given up 32 s later. While a store answers reads and no puts, that grows
  to many minutes, so such a put is given up 10 s after small puts are answered again.
- **Tests:** `lake`: `a_large_put_has_time_to_share_a_slow_store_with_others` and
  `a_large_put_gets_more_time_from_a_store_that_is_slower_still`.
