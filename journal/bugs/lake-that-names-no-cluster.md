# A lake of 0.2.0 was used by the wrong cluster, and refused to its own

- **Found by:** the tester of operations.
- **How it showed:** A new cluster's lake node served another's bucket of 0.2.0 and expired its history. A cluster
  that had lost every disk could not be restored from such a bucket.
- **Cases:** `loss_second_cluster_expires_history_of_older_lake`, `stop_backup_of_earlier_tidewater_cannot_be_restored`.
- **Cause:** Such a `head` was doubted only once an edge shipped, and then only a group founded by 0.2.0 could clear
  it.
- **Fix:** It is neither read nor changed until a group of that age has shipped. `reseed --yes` adopts it, in a
  cluster that has never had a lake. A catalog that is recovered from it is then brought up to this release's format.
- **Data that it reached:** History that was expired is gone, unless a backup has it.
- **Cost:** In an upgrade from 0.2.0, the lake answers only once an edge has started.
- **Tests:** `lake`: `a_lake_that_names_no_cluster_is_left_alone_until_a_group_of_its_age_ships`, and
  `every_earlier_version_s_bucket_is_enough_to_rebuild_its_cluster`.
