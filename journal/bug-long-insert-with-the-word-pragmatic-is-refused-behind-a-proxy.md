# Long insert with the word pragmatic is refused behind a proxy (open)

Found by the tester of the fixes of clients and SQL. Case: `stop_long_insert_with_the_word_pragmatic_is_refused_behind_a_proxy`,
which CI does not run yet.

**How it shows.** Behind a proxy that hides the URL, the serverless driver's statement of over 64 KiB is refused if its text has
"pragma" in it.

**Cause.** A long statement is only searched for the word (`17721d7`).

**Tried.** Nothing yet.
