# Erasing a deleted database took its stand-in

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a join had brought the real database back, it was deleted and erased by name. Its past stayed
  readable.
- **Cause:** Among deleted databases, the highest id passed for the last.
- **Fix:** A name's deleted databases go by the time of their deletes, for erasures and reads alike. A delete is dated
  after its namesakes' whatever the clocks say, and one that a reseed learns from the lake keeps the lake's time.
- **Cost and limits:** Deletes of 0.4.0 or earlier have their nodes' times, so two of one name that were closer than the
  clocks' difference may swap. A delete that only a group remembers is dated by its reseed.
- **Tests:** `leak_erasure_misses_a_deleted_database_after_a_reseed_joins_a_backup`.
