# Several pages of the console misled

**Found by** an independent tester, which was a model, in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An undo, or a link with `at=yesterday`, read "Invalid Date" | Whatever was no snapshot or record passed for a time | An undo names its version, and a link's words are resolved as typed ones are |
| An erased database had its namesake's region and timeline | The page fell back on the name's newest database | It shows only that it was erased, and links to the other |
| A live row's history ended in "Deleted" after its key was cast | The key is another value from then on | Each part links to the other. Joining them by the newest type would also join `'007'` with an earlier `'7'` |
| Run ignored a typed snapshot | Only Enter read the field | Run does too |
| A stopped rollout was hidden behind 12 other apps | Only the first 12 were asked about | The rest take turns, and those that need attention come first |
| A withdrawal read as finished, and a paused upgrade as automatic | One wording served all states | It gives the command line's advice |
| "Preview undoing this" gave `NOT_FOUND` for a table that came back | It named a table that the earlier moment lacks | It previews a restore of everything, which alone drops tables |
| A dropped table's rows had no cells | All its columns are stored under hidden names | They get their last names |
| A CSV file had `'+44` with no word of it | The guard against formulas was silent | The page says so |

**Cost.** The overview asks about up to 36 apps at each refresh, where it was 12. With more apps, a stop shows only once its turn has come.

**Test.** `console-wording.test.js` covers each row in Chromium. The tester's case `wrong_console_dates_an_undone_upgrade_as_invalid` ended
in an `IndexError` in some runs, which could not be repeated. It read the page after a budget of virtual time, whether or not that had loaded. It now waits for the table.

**A cut link during an evacuation.** `status` and the overview counted 179 databases of 171, and advised writing off groups that were running. Both
groups hold a database during its hand-over. Once a move has stalled, `status` asks the target which databases it has taken, and counts them only
there, which costs one call. Until then, a database that is being handed over may still count twice. If the target is running, the remedy names the link.
`wrong_status_counts_databases_twice_behind_a_cut_link` checks both in Chromium too. It rests on timing, so CI leaves it out.

**The heading** said "Healthy" beside a stopped rollout, as it went by `status` alone. It now counts those (`console-wording.test.js`).

A preview also called a table that a release changed and dropped by its stored name, which `TableReport::new` takes
(`wrong_preview_shows_a_dropped_tables_stored_name`). It now takes the name from `tables::as_last_named`, and that test passes.
