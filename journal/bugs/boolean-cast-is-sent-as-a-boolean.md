# A BOOLEAN that was cast to an integer was sent as a boolean

Found by the tester of clients. Cases: `wrong_boolean_cast_to_an_integer_is_sent_as_a_boolean`.

**How it showed.** `done::int` arrived as `t` and `f` over the Postgres protocol.

**Cause.** Both are stored as integers, so the optimizer dropped the cast, and the result had the column's note.

**Fix.** A result's notes are those of the query as it was written.

**Test.** The case.
