# A release was dated by a wrong clock

- **Found by:** the tester of the core
- **Cases:** `loss_release_through_a_fast_clock_deletes_live_rows`
- **How it showed:** A harmless release went through an edge whose clock was two days fast. The next one purged expired rows, and deleted
  one that had a day left.
- **Cause:** A migration's clock reads its time of publishing. That came from whichever node took the call, and no later version can be earlier.
- **Fix:** It comes from the catalog's leader, whose clock agrees with its peers', as a token's time does.
- **Data that it reached:** A version keeps its time, since replays depend on it, and later ones get no earlier time until that has passed.
  A restore with `--without-release` brings such rows back.
- **Cost:** One more read of the catalog for each release and dry run.
