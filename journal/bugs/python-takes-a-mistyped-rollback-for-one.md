# Python took a mistyped ROLLBACK for a whole one

**Found by** a tester of this round's fixes, which was a model.

**How it showed.** `ROLLBACK SAVEPOINT a` rolled the whole transaction back and raised nothing. `sqlite3` reports a syntax error.

**Cause.** The driver ends transactions by requests of its own, and went by a statement's first word.

**Fix.** Only the forms in SQLite's grammar count. Any other text goes to the server, which refuses it.

**Test.** `test_a_mistyped_ending_ends_no_transaction`.
