# One damaged file froze every app's Iceberg tables, and scrubbing stopped at damage

**Found by** an independent tester, which was a model. The manual admitted the part on scrubbing.

**How it showed.** One bit of a file that quiet tables share was flipped. After 70 s, another app's table still loaded, with 1 of its 67 rows.

**Cause.** Each job of shredding took the damaged layer in again, and failed. Iceberg shows the newest snapshot that every shard has
shredded, and nothing looked at its age. Scrubbing took a damaged manifest, or a 33rd damaged object, for a store that is away, and made
the same pass for ever.

**Fix.**

- A load of the present waits up to 10 s, and is then refused, if a row has been in the lake for over a minute and isn't shredded. That holds
  whatever the cause. The age goes by the cluster's time, since an idle lake's newest snapshot doesn't age. `APP@SNAPSHOT` is still served.
- Shredding keeps the layers up to a damaged one as they are. Their tables' new rows go in later layers, since a run may not come
  before a table's shared rows.
- Scrubbing passes over damage, and stops only for what is in doubt.

**What remains.** A damaged fresh file still holds up its shard's shredding, as does a table of a damaged layer that gathers more rows than a job
holds. Loads are then refused for every app. Setting a fresh file aside needs a place for it in the manifest.

**Cost.** When compaction is over a minute behind, as in a very large upgrade, Iceberg's readers get an error where they got old rows.

**Test.** `wrong_damaged_shared_file_freezes_every_iceberg_table`, `shredding_goes_on_beside_a_damaged_shared_file_and_loses_nothing` and
`scrubbing_goes_on_past_a_damaged_manifest_and_past_more_damage_than_it_lists`.
