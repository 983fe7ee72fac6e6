# Damage to a file of 0.2.0 gets a good checksum

**Found by:** the review of 0.3.0. **This bug is open.**

**How it showed:** one flipped bit in a value of an old Parquet file gave a wrong answer, before and after compaction
had written the file again with checksums.

**Cause:** 0.2.0 stored no checksum, so the lake can't tell such a value from one that was written.

**What can be done:** a live row can be compared with its home, as a reseed compares them. To give no wrong answer
meanwhile, the lake would have to refuse each database until it had fetched all of that one's pages. That has not been
built: it would take the past and analysts' SQL away for as long as 2 million databases take to copy, and a difference
could only be mended by stopping its group. Nor would it know what to check, since a file that 0.3.0 renewed looks like any
other. The files have no statistics for values, so nothing in them gives a second opinion. `UPDATE t SET c = c` at the home
writes its rows to the lake again. Damage that comes after the upgrade could be caught by hashing each old file at the first start, which would
close only the time until compaction renews it.

**Looked for, and not there:** any second record of a file's bytes. The embedded store's ETag is random, and version 1 of its objects has
no checksum. The manifest has only sizes and ranges of keys. Pages have no CRC, and neither LZ4 nor zstd frames have one. The case's
damaged files were read with PyArrow, with its checks on, and gave 2.625 with no complaint. So they are files that 0.2.0 could have
written for that value, and no reader of the lake alone can be right for both. Refusing all such files would take away retained moments.

**Not built:** homes now examine a database once after an upgrade, and can log rows with no stop. Having that log every row of a database
that 0.2.0 or earlier wrote would mend its live rows from then on, at the cost of shipping them all again. It would also put a change that no client
made into every row's history and the feed, and would leave the wrong answer until each database's turn. Comparing first needs the lake's rows, which a home
doesn't have.

**What can't:** a value that has been overwritten or deleted since is in that file alone, and either value is one that
a client could have written.

**Test:** `wrong_damaged_file_of_old_tidewater_gets_checksum`, which is expected to fail.

**Why no fix is possible for the test's first query.** Take two histories. In one a client wrote 2.625, and in the other it wrote 2.5 and the bit flipped. The bucket has the same bytes
in both, so a lake that answers from the bucket gives both the same answer, and one is wrong. It could refuse both, but every sound file of 0.2.0 is the first history of some such pair, so
it would refuse all retained moments of that age, which the manual promises to answer. Only the home tells the two apart, and only for a row that still lives unchanged.
