# Reads of the past fill a lake node's memory (open)

Found by the testers and the review of 0.3.0. Cases: `stop_past_reads_fill_lake_memory`,
`stop_diffs_at_once_fill_lake_memory`, `stop_exports_at_once_fill_lake_memory`.

**State.** No fix has been tried. The cases take gigabytes, so CI does not run them.
