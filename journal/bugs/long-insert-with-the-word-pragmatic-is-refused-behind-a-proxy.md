# A long insert with the word "pragmatic" was refused behind a proxy

Found by the tester of the fixes of clients and SQL. Case: `stop_long_insert_with_the_word_pragmatic_is_refused_behind_a_proxy`.

**How it showed.** Behind a proxy that hides the URL, the serverless driver's statement of over 64 KiB was refused if its text had
"pragma" or "begin" in it. No release had it.

**Cause.** A long text was only searched for the words (`17721d7`), as a list of its tokens could take too much memory.

**Fix.** Text of any length is read once, and only each statement's first six tokens are kept.

**Test.** "if a proxy names …, only a BEGIN or a pragma fails", in `tests/clients/js/faults.test.js`.
