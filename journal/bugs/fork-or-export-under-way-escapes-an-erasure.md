# A fork or an export that was under way escaped an erasure

- **Found by:** an independent tester, which was a model.
- **How it showed:** The fork went live unlisted, and the export sent every row.
- **Cause:** Both looked for an erasure only as they began.
- **Fix:** A fork looks again once it is noted in the catalog, and an erasure lists the forks again once every node has
  heard, so one of the two sees the other. An export looks before each chunk.
- **Cost and limits:** None.
- **Tests:** `leak_fork_under_way_escapes_an_erasure`, `leak_export_under_way_is_answered_after_an_erasure`.
