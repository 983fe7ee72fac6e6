# Invalid text that 0.1.0 took in compared as equal

Found by the testers and the review of 0.3.0. Cases: `wrong_text_of_old_tidewater_falls_into_one_group`.

**Cause.** Only ingest marked a column as having such text, and that of 0.1.0 didn't.

**Fix.** A scan that finds a replacement character in a column that it reads as plain text looks at those rows' bytes.
If they aren't UTF-8, it has the column marked from those rows' own snapshot on, and answers `UNAVAILABLE`
(`lake/src/read/old_text.rs`). The next query reads the column as mixed. Marking in the rewrite of old files was
rejected unbuilt: 0.3.0 has rewritten most of them already.

**Data.** The bytes were always kept. At snapshots that have such a row, the column's type changes once.

**Cost.** One pass over the text that a query reads, and a second read of row groups that hold a replacement character.

**Tests.** The case, with 0.1.0's program. In CI, `wrong_text_that_was_not_noted_falls_into_one_group`.
