# The console hid what a restore takes, and misled in six smaller ways

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** Undoing a restore deleted a later row with no mark. A release that was left out was said to change rows. The snapshot
  slider mostly gave `PAST_RETENTION` after a restart. A withdrawn release was "on 0 of 200". Activity hid newer records. "Find rows" missed
  `120.50`. Going back lost a restore's result. A browser without `JSON.parse`'s source text would round long numbers.
- **Cause:** An undo is a restore to just before the restore, and its page didn't know that. The slider had a place for each skipped id. The
  search compared only text. The rest were gaps in the pages.
- **Fix:** The preview and the dialog say that later writes go too. `GET /v1/lake` lists the lost ids, and the slider leaves them out. A
  number is also sought as a number. A restore's dialog comes back with its outcome, on whatever page the user is. The console finds each
  number's text itself, in every browser.
- **Cost and limits:** The undo still takes later writes in the tables that it covers. No group counts the databases that have left a
  withdrawn version, so the page gives the rows that it changed.
- **Tests:** `tests/clients/js/console-honesty.test.js`, `stop_snapshot_slider_offers_ids_that_were_skipped`.
