# A retired key worked while its successor couldn't be read

Found by the review of 0.3.0. Cases: `access/leak_retired_key_works_beside_unreadable_key`.

**How it showed.** With an empty `token-2.pem`, nodes took the tokens of the deleted `token-1.pem` for good. `--retire`
would also delete the only good key.

**Cause.** Any error in reading the folder kept the whole old set of keys.

**Fix.** Each file is judged by itself: an unreadable one stands for the key that it had, and a key whose file is gone
is dropped. `--retire` reads the newest key first.

**Data.** Nothing stored changes.

**Cost.** A node with no readable key refuses every token.

**Tests.** The case, and `a_key_that_cannot_be_read_neither_keeps_a_retired_one_alive_nor_retires_any`.
