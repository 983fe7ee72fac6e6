# Text that isn't UTF-8 was read as U+FFFD (KB35)

- **Found by:** the list of known bugs.
- **How it showed:** `CAST(x'fe' AS TEXT)` and `CAST(x'ff' AS TEXT)` read alike in libSQL's clients.
- **Cause:** Hrana's text is a JSON string. The exact bytes go beside it in `base64` (T9), which those clients skip.
- **Fix, for Python's client:** It names itself in a header, so its statement now fails and advises the cast, as Python's own `sqlite3` fails.
  A write with `RETURNING` has run by then, so it gets `OUTCOME_UNKNOWN` and is told so.
- **Cost:** That client's results are searched once more. A program that read such text with U+FFFD must now cast it.
- **Still open for the JavaScript clients,** which don't name themselves. A program that follows T9 can send just what `@libsql/client` sends,
  through the same `fetch`, and read `base64`. It must be answered, and the client must be refused.
- **Tests:** `test_text_that_is_not_utf8_is_refused_and_can_be_read_as_a_blob` and `test_a_write_that_returns_text_that_is_not_utf8_says_that_it_ran`. The
  first replaces a test that asserted U+FFFD and the marked one. `wrong_javascript_reads_texts_that_are_not_utf8_alike` is marked.
- **The fix's tester** found that a write through a view counts no rows, and so got `BAD_REQUEST` though it had run. The code now goes by the
  statement's text (`wrong_python_write_to_a_view_gets_bad_request_but_is_applied`).

## Lone surrogates, tried and thrown away

A proxy sent each invalid byte as a lone surrogate, so `caf\xe9` became `caf\udce9`. Each client ran once with it and once without, over HTTP.

| Client | Today | With surrogates |
| --- | --- | --- |
| `@libsql/client`, Drizzle, Prisma's adapter, the serverless driver, and Turso's remote writes | Read U+FFFD | Read distinct strings |
| The native `libsql` for Node, and a `RETURNING` on a replica in Node or Python | Read U+FFFD | Can't parse the reply, even after a write |
| Python's remote clients | Are refused | Are refused |
| A JavaScript program that binds the string again | Stores U+FFFD | Gets `BAD_REQUEST` |
| One that passes it to `encodeURIComponent` | Goes on | Throws |

Node's `fetch` sends `Sec-Fetch-Mode`, so the second row could be spared. But that is a guess at a parser, misses WebSockets, and still stops the last two programs, which work today.

## The command line

That trial also showed that `tidewater sql` couldn't read such a value at all, and called the outcome unknown. Its parser took `base64` for a second `value`, as in 0.4.0.
It now shows `CAST(x'…' AS TEXT)` (`stop_sql_command_cannot_read_text_that_is_not_utf8`).
