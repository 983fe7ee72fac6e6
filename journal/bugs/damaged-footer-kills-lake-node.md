# A damaged footer in a file of 0.2.0 aborted lake nodes

- **Found by:** the review of 0.3.0.
- **How it showed:** One flipped bit made a column's length negative, and the Parquet library panicked.
- **Cases:** `stop_damaged_file_of_old_tidewater_kills_lake`.
- **Cause:** Such a file has no checksums, and its metadata was trusted.
- **Fix:** Metadata must agree with the manifest: chunks lie inside the file, the rows add up, and the envelope's
  columns are there.
  A panic while such a file is decoded fails that read. Damage that leaves it well formed can't be seen there, and
  still stopped a node whose log it made unreadable. Such a row now fails the read that decodes it, since compaction may
  have copied it into a file with checksums.
- **Data that it reached:** Reads that need the file fail, and name it.
- **Cost:** None.
- **Tests:** The case, and in `lake`: `no_flipped_bit_in_a_table_s_file_without_checksums_makes_a_reader_panic`, and
  its like for a log file.
