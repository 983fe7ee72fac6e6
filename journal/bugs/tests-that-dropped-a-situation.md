# Two tests had each dropped a situation, and the simulation got more time

- **Found by:** the review of 0.4.0.
- `daa5af76` took a default out of a release before a store's put-back. `idle_databases_keep_a_default_whose_upgrade_the_store_has_lost` covers that again.
- `435b3cf9` waited for the lake before a rollout's end. `a_rollout_that_ends_before_the_lake_has_its_rows_lacks_it` doesn't wait. It doesn't force
  both into one snapshot, so it meets that only in some runs. The first found [a bug](reseeds-preview-needs-the-stopped-lake.md).
- `fa87752b` added a second wait of 30 s to the simulation. By reading, it gives no write more time: the first wait ends only once the lake has every write
  that has been acknowledged so far, so the second is only for later ones. Seed 279 was not replayed.
