# A replay picked other random rowids than its home

- **Found by:** the tester of the core
- **Cases:** `wrong_replay_picks_other_rowids_than_the_home`
- **How it showed:** A migration inserted into a table that had the largest rowid, and each replay gave the row another
  id.
- **Cause:** SQLite then draws rowids from the process's generator, which no upgrade seeded.
- **Fix:** Each migration draws them from a generator of the connection's, seeded with its version.
- **Data that it reached:** An upgrade that has run keeps its ids, which no replay can find again.
- **Cost:** Those ids can be guessed, as other rowids can.
- **Test:** The case.
