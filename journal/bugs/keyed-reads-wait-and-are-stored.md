# A read with an `Idempotency-Key` waited for the write lock, and was stored

**Found by** the tester of clients. **Case:** `promise_retry_modules_reads_wait_for_the_lock_and_are_stored`.

**Cause.** Every keyed request kept its reply, which is a write. The manual's retry module puts a key on all, so 200 reads grew
a database from 0.5 MB to 104 MB.

**Fix.** A request whose text shows that every statement is a read ignores its key (`engine/src/reading.rs`). A write keeps it
even if it changes nothing or fails, and so does any request of an open transaction or a restore. Text of over 256 KiB is not
examined, and keeps its key.

**Stored data.** Kept replies expire as before. **Cost.** A repeated read gives the rows of now, not those of its first try.

**Tests.** The case rests on timing, so `requests::a_key_is_kept_for_any_write_and_for_no_read` stands in.
