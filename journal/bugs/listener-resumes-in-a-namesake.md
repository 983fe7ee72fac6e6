# A listener resumed in a new database of the same name

- **Found by:** an independent tester, which was a model.
- **Cause:** An event's id was only an LSN, and an admin's or an app's token fits both databases.
- **Fix:** Where the catalog knows an earlier database of the name, ids are such as `118-db42`. A plain LSN is refused unless the lake shows
  that every earlier one ended before it (`live/src/namesakes.rs`). A header or a parameter would not have served an `EventSource`, which
  sends back only the id. The lake is asked with an existing message. A lake node of 0.4.0 refuses it, and the listener reloads.
- **Cost:** With those tokens, a resumption needs the catalog [unless the node knows the name to be new](streams-are-refused-needlessly.md), and is `UNAVAILABLE` without it. A plain LSN
  for a reused name needs the lake, and is always refused once the earlier database was written off, or has left the lake.
- **Ruled out:** Pages and unread windows are cached by the database's id, so no namesake shares them.
- **Tests:** `wrong_listener_resumes_in_a_new_database_of_the_same_name` and `a_reused_name_s_cursors_say_whose_they_are`.

## With a database's own token

The first fix spared such a token, as it fits only one database. But a listener that is refused gets the new database's token, and may keep its cursor.
All tokens now go by the same rules, and pay the same cost (`wrong_listener_with_a_new_databases_token_resumes_from_its_namesakes_cursor`).
Until an update is finalized ids stay plain, since [nodes of 0.4.0 refuse the others](listener-cannot-resume-at-an-old-node.md).

**That cost is new since 0.4.0, and still open.** An independent tester, which was a model, found it. 0.4.0's manual says that an id is the LSN, and that under a reused name one should listen with
the database's own token. A program that reads its rows and listens after that position is refused each time, until the database has passed its namesake's end.
The error gives the id that would be taken. `stop_own_tokens_position_is_refused_under_a_reused_name` is marked.

- **Tried and undone:** An own token got plain ids, and vouched for any cursor whose next record was no older than the token. A listener that renewed its token, or caught up with `--history`,
  was then refused the very id that it had been given. And a namesake's cursor led on into the new database with no error, if that had passed it after the token was made.
- **Why it wasn't narrowed:** Giving the longer ids and still vouching mends only the first. The second is a pair: the new database passes record N after its token was made. One listener read at its N,
  and another has N from the deleted database. Both send that token and `N`, and F1 wants the first served and the second refused. We refuse both, as an error is better than another database's changes.
  Only a new database whose LSNs start past its namesakes' would tell them apart, and that changes what is stored.
- **Tests:** `stop_own_tokens_listener_is_refused_the_id_that_it_was_given` and `wrong_listener_keeps_a_namesakes_cursor_under_an_older_token` failed with that attempt, and hold without it.
