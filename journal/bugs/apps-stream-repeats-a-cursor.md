# An app's stream gave two events one cursor

- **Found by:** An independent tester, which was a model, in a run of the second recorded check with seed 310901. This round's fix for held-back releases made it.
- **How it showed:** A stage ended and a release was held back within one snapshot. Each database got an empty event and a full one with the same id, so a consumer that resumed from the first lost rows.
- **Cause:** Each such occasion adds its own copy of the database's last record to the window, and each copy became an event.
- **Fix:** Copies of one record are one event, with the updates of all.
- **Test:** `loss_apps_stream_repeats_a_cursor_and_a_resumed_consumer_skips_rows`.
