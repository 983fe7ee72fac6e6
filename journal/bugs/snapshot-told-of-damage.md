# A read-only transaction was told of damage on sound disks

**Found by** the tester of clients. **Case:** `promise_read_only_transaction_is_told_of_damage_that_is_not_there`.

**Cause.** A large upgrade gives a database a new file, and the next checkpoint drops the old one. A page that is not there
looks like one that fails its checksum.

**Fix.** If the transaction's file is no longer the database's, the `CONFLICT` says that a checkpoint has overtaken the read.

**Cost.** None. **Test.** The case takes a minute, so `a_reader_whose_file_an_upgrade_has_replaced_is_not_told_of_damage` in the
edge's scenarios stands in.
