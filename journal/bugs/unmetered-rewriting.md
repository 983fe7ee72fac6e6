# Rewriting a statement outlived every limit

**Found by** the review of 0.3.0. **Case:** `stop_rewriting_outlives_every_limit`.

**Cause.** A statement is rewritten for its client's version before SQLite sees it. Much of that is quadratic on text that is
made to be, in time and in what it writes, and only the text's length was paid for.

**Fix.** `Tokens` counts each look at a token and each byte of new text, and reports about every millisecond
(`schema/src/sql/effort.rs`). The engine charges that to the meter, and unwinds out of the work if the call must stop. So the
small budget, the time limits and a client's leaving hold for all work on text, in upgrades too. New text is limited to 64 MiB.
The case's own text is now linear as well, as the search for a `SELECT`'s end stops at the next one.

**Not chosen.** Making each pass linear, which would leave the next such pass unguarded.

**Cost.** An addition for each look. **Test.** `apps::rewriting_a_statement_is_held_to_the_limits`, and the case.
