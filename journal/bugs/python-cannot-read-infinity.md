# One infinite value fails a whole Python query (open)

**Found by** the tester of clients. `SELECT 9e999` raises "number out of range" in Python's `libsql`. The connection goes on.

**Cause.** Hrana sends a real as a JSON number, and JSON has no infinity. Tidewater sends `1e999`, which JavaScript reads
exactly. The parser in Python's client refuses any number that is too large for a double.

**Why there is no fix at the server.** Whatever that client would accept is another value: the largest finite double, text or
NULL. Each would be a wrong answer in place of an error. `CAST(x AS TEXT)` gives `Inf`.

**Tried,** with the real client behind a proxy that changed the reply: `1.8e308` and the spellings just above the largest double,
an integer of 309 digits, a long fraction, an exponent that overflows, bare `Infinity`, the strings `"Infinity"`, `"inf"` and
`"1e999"`, `null`, and serde_json's private form of a number. It refuses each one.

**Checked again in the sources.** The client reads a real only as a plain `f64`, through serde_json. Each path of that parser that
builds a double tests it for infinity and fails, and an integer is at most 64 bits. The client asks for JSON alone, so Protobuf,
which has infinity, can't be offered to it.

**Test.** `test_an_infinite_value_is_read` in `tests/clients/python`, which is expected to fail.
