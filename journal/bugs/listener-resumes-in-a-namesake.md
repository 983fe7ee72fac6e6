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
Until an update is finalized ids stay plain, since [nodes of 0.4.0 refuse the others](listener-cannot-resume-at-an-old-node.md).

**Giving all tokens the same rules was a regression,** which an independent tester found. 0.4.0's manual says that an id is the LSN, and that under a reused name one should listen with
the database's own token. A program that read its rows and listened after that position was refused each time, until the database had passed its namesake's end.

- **Fix:** An own token gets plain ids again, and vouches for any cursor whose next record is no older than the token. Only an older cursor is checked against the namesakes.
  Without `--history` such a cursor is `FORBIDDEN` anyway, so those tokens are served just as in 0.4.0.
- **Cost:** With `--history`, a plain cursor from before the token gets `PAST_RETENTION` if a namesake reached it. Reloading once ends that, and the error gives the id that would be taken.
- **Still open, by a pair:** The new database passes record N after its token was made. One listener heard its N with that token, and another has N from the deleted database.
  Both send that token and `N`. F1 wants the first served, and the second refused. Only a new database whose LSNs start past its namesakes' would tell them apart, and that changes what is stored.
- **Tests:** `stop_own_tokens_position_is_refused_under_a_reused_name` failed before. `wrong_listener_with_a_new_databases_token_resumes_from_its_namesakes_cursor` now makes its token after the writes.
  As it stood it was the second run of the pair, and is kept as `wrong_listener_keeps_a_namesakes_cursor_under_an_older_token`, which is marked.
