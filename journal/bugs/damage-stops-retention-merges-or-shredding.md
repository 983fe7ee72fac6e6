# One damaged object stopped retention, a table's merges, or a shard's shredding (partly open)

Independent testers, which were models, found the bulk load, and left the first two as leads.

| Damaged | Cause | Fix | Test |
| --- | --- | --- | --- |
| A page of stamps | The search for the horizon failed whenever it touched the page, so retention stood still until it was past it | Its snapshots are kept for as long as the next one that has a stamp | `retention_passes_a_damaged_page_of_stamps_and_expires_nothing_early` |
| A run | The policy chose the same failing task for ever, while later runs piled up | The runs after it are merged first | `the_runs_after_a_damaged_one_are_merged` |
| A shared file, beside a bulk load into one of its tables | A large lane always got a run, which can't come before its rows in a layer. So the shard's job failed, and all Iceberg loads were refused | The lane goes into the new layer, in pieces of 32 MiB | `stop_bulk_load_beside_a_damaged_shared_file_stops_all_iceberg_loads`, `tables_too_large_for_memory_are_shredded_beside_a_damaged_shared_file` |

**Cost.** Rows in layers are larger and slower to read, and don't expire until the file is mended. The format is the same, as readers
have always taken shared files in order. A table with a damaged run still gets no base across it.

**Still open: a damaged fresh file.** Its shard can't be shredded past it, and Iceberg shows one snapshot for the whole lake. It can't be set
aside as a layer is: it has the shard's positions, and may not list its lanes. That needs a new form in the manifest, and has not been tried.
`stop_damaged_fresh_file_stops_all_iceberg_loads` is expected to fail.
