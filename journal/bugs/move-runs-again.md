# A move happened after it had been refused, or happened twice

**Found by** the testers of edges and of membership.

**How it showed.** `wrong_refused_move_happens_later` and `wrong_stalled_move_runs_again_after_a_move_back`.

**Cause.** The driver took over any move that was 5 s old, even while its caller was at work. A move named no epoch.

**Fix.** A caller keeps its rows fresh. Whoever else takes up a move marks its row as shared first, and a caller then
reports a failure as `OUTCOME_UNKNOWN`. A move names each database's epoch, and a home ignores one that has been
overtaken.

**Data that it reached.** The database is whole, wherever it went.

**Cost.** A column in the catalog's format 4, and a write to the catalog every 1.7 s while a move runs.

**Test.** The first case, and `a_move_that_comes_again_after_a_move_back_does_nothing`.
