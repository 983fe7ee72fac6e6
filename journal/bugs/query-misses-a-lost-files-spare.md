# A query never turned to the spare of a lost shared file

- **Found by:** an independent tester, which was a model.
- **How it showed:** Each query said that compaction had replaced its files, until the lake node restarted.
- **Cause:** A reader turns to the spare only once the file is listed as lost, and only planning listed files. With the keys in the cache, planning read nothing, and
  the read of the other columns took any missing file for a replaced one.
- **Fix:** That read asks whether the newest `head` still names the file. If so, it lists the file and reads once more. Tallies and Iceberg's copies share the code.
- **Not taken:** Trying the spare whenever a file is missing. A loss would then go unlisted for as long as its spare lasted.
- **Tests:** `rows_that_were_picked_before_their_file_was_lost_are_read_from_its_spare`, and the case `stop_query_never_turns_to_the_spare_of_a_lost_shared_file`.
