# A follower's shortage outlasted its full disk

- **Found by:** A model, when a change in the timing of shipments made `a_full_disk_on_any_member_refuses_writes_and_recovers` miss its 5 s.
- **How it showed:** Writes were refused for up to 4.6 s after a follower's disk had room again, over 23 phases of the two nodes' timers.
- **Cause:** A follower only stopped reporting its shortage. It measures its disk every 1.1 s at worst, its last report counts for 3 s, and the leader forgets
  old ones every 1.1 s. That comes to 5.2 s in the worst phase. The change in shipments was not put back, so that it only shifted the phase is inferred.
- **Fix:** A follower says once that its shortage has ended, in the message that 0.4.0 has. If that is lost, the report expires as before.
- **Test:** `writes_go_on_soon_after_a_followers_disk_has_room_again_whenever_that_is`.
