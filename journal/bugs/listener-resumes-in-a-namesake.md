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
