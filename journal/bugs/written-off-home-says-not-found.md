# A written-off home said that its databases don't exist

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** A region's links returned while its write-off waited. For some seconds its edges gave `NOT_FOUND` to writes and streams of databases that were then recovered.
- **Cause:** A written-off group says `NOT_FOUND` so that routers look again. If the catalog still named that group, the router passed the code on.
- **Fix:** The router then asks the catalog whether the group is written off, and if so says `UNAVAILABLE`.
- **Streams:** That mended the case's writes, but none of its 18 streams. A follower asks for schemas by the database's id, which skips the router's check.
  It now looks its name up again after such a `NOT_FOUND`, as it already did when it read records. The code stands only if the same home still serves the database.
- **Wrong guess:** That the streams ended when their watch was lost. They ended earlier, when the first record needed the database's own tables.
- **Cost:** A request for a version that doesn't exist reads the catalog once more. Such a stream tries for 10 s before it ends with `UNAVAILABLE`.
- **Test:** `wrong_written_off_home_says_that_its_databases_do_not_exist`. It rests on timing, so CI leaves it out.
