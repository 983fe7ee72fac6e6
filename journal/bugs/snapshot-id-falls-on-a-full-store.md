# The newest snapshot's id fell when a put-back cluster started on a full store

- **Found by:** an independent tester, which was a model.
- **How it showed:** The edges and the bucket were put back together. While puts failed, queries gave the backup's
  snapshot as the newest.
- **Cause:** An unreleased fix took any accepted shipment as proof that a leader had run on since a commit. The lake
  accepts an empty one without committing.
- **Fix:** A leader says so only once the snapshot in its receipts has risen within its term.
- **Cost and limits:** A leader that began after the store had filled doesn't let a restarted lake node read the newest
  snapshot.
- **Tests:** `wrong_snapshot_id_falls_when_a_put_back_cluster_starts_on_a_full_store`.
