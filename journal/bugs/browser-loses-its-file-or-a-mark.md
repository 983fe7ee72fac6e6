# A browser deleted its file, and read text without its byte order mark

**Found by** a tester of 0.5.0, which was a model.

**How it showed.** With the manual's example, four tabs that were reloaded together lost the file and its pending writes about once in 20 rounds.
A key that began with U+FEFF was read without it, so an update by that key changed nothing.

**Cause.** If SQLite's WASM library fails to open its pool of files, as it does while another tab holds them, it deletes the pool by default.
Its `get` decodes text with a `TextDecoder` that drops the mark.

**Fix.** The example takes a Web Lock first, and passes `preserveOnInitFailure`. The driver reads a text's bytes and decodes them itself.

**Tried and dropped.** The driver can't guard the pool, since the app opens that before it calls the package.

**Cost.** Apps that copied the example must add both lines.

**Tests.** `loss_browser_deletes_its_file_and_pending_writes_when_tabs_race_to_open_it`, which takes five minutes and so is left out of CI,
`wrong_browser_reads_text_without_its_leading_byte_order_mark`, and `scenarios.test.js`.
