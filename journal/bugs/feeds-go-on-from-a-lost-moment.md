# Feeds went on from a moment that a reseed had lost

- **Found by:** an independent tester, which was a model.
- **How it showed:** Consumers kept deleted rows after the store was put back.
- **Cause:** Only a constant `_snapshot`, and the last whole snapshot of a stream's cursor, were checked.
- **Fix:** The cursor's own snapshot is checked. So is a replay's bound on `_time` or `_lsn`. One that is no constant may be anywhere, and is refused.
- **Cost:** After a reseed, such a replay needs a later constant bound too. A report by `_time` that doesn't read `_seq` is answered as before.
- **Tests:** `wrong_feed_goes_on_from_a_lost_snapshot_under_other_bounds` and `wrong_apps_stream_resumes_inside_the_first_lost_snapshot`.
