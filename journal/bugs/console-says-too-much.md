# The console gave false times and figures

Found by the review of 0.3.0.

**How it showed.** A snapshot that lacked a region's writes was "0 seconds old, and lacks only later writes". A query at
a time was headed and saved under a snapshot with other rows. A version that was in use read "Not lately" after its
leader restarted. With a region down, failed upgrades had no "At least" and group ids read as counts. A tab read typed times in the zone that another tab had picked. Values that differed by white space or a late
character looked the same. SQL that wasn't run survived signing out, and "Run on the newest" ran it.

**Cause.** Each took a figure for more than it was: the browser's clock for the lake's, a snapshot's time for its
completeness, and a leader's memory for all time.

**Fix.** Ages go by the lake's clock, and the page says when the lake is behind. A result is named by the moment that
was asked for. A rollout calls use unknown, and says why. A tab keeps its zone. A changed
value is shown from near its first difference, with unseen characters spelled out if nothing else differs. Signing out
clears the draft in every tab.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** `console-failures.test.js` and `console-values.test.js`. The test of "Run on the newest" expected it to run
the editor's text, and now expects the query that is shown.
