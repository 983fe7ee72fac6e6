# A written-off home said that its databases don't exist

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** A region's links returned while its write-off waited. For some seconds its edges gave `NOT_FOUND` to writes and streams of databases that were then recovered.
- **Cause:** A written-off group says `NOT_FOUND` so that routers look again. If the catalog still named that group, the router passed the code on.
- **Fix:** The router then asks the catalog whether the group is written off, and if so says `UNAVAILABLE`.
- **Cost:** A request for a version that doesn't exist reads the catalog once more.
- **Test:** `wrong_written_off_home_says_that_its_databases_do_not_exist`. It rests on timing, so CI leaves it out.
