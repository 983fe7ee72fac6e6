# A reseed that follows an unfinished one can pass over the catalog

- **Found by:** a run that paused a reseed's node at several points.
- **How it showed:** The first reseed stalled as it resumed the lake. A second succeeded, and `status` then said that the catalog
  ships nothing until it is reseeded.
- **Cause:** Probably, the idle catalog had not yet heard that the lake was resumed, and so reported no rift.
- **Fix:** The reseed [judges each group by `head`](reseed-passes-over-what-has-not-heard.md), and
  `a_reseed_that_follows_an_unfinished_one_leaves_nothing_out_of_step` shows it.
- **Data that it reached:** The catalog's records wait in its buffer until the next reseed.
