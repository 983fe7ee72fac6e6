# The feed kept deleted rows after a change of key

- **Found by:** the review of 0.3.0
- **Case:** `wrong_feed_keeps_deleted_rows_after_a_change_of_key`
- **Cause:** A change names its row by the key of its time, and a consumer replays by today's.
- **Why no replay can be right:** The case asked for deletes that carry the new key. That isn't enough. Under the old key an
  update may change the new one with no delete, and two rows may share it, so that deleting one deletes both. Adding
  values or changes would also change what past snapshots answer.
- **Fix:** A query that follows the feed is refused with `PAST_RETENTION`, and told to read the table again, as when a
  table is replaced. That happens if the key has changed since its lower bound, or if it meets a change that was made
  under another key, since a database may upgrade late (`analytics/src/tables/rekeyed.rs`). The case now follows that
  advice, from three starting points.
- **Data that it reached:** Consumers' copies. They should read such a table again.
- **Cost:** One reload for each change of key, and one more whenever a database that is held back writes that table.
- **Test:** The case, and `promise_every_reader_agrees_after_random_releases`.
