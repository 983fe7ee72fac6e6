# Reads under an upgrade that can't commit

**Problem.** A read of the newest version upgrades its database first, and an upgrade is a record. With two disks full no record fits, and in an
outage a large one doesn't fit the buffer. So a release stopped reads, against P9. Three tests were marked as expected to fail.

**Design.** The leader runs the upgrade on a snapshot and keeps the pages that it changes, in memory or in scratch files. Reads run on those, laid over
the snapshot. Nothing is logged. Three rules keep the answers true.

1. *A read sees every acknowledged write.* It notes where the log ends as it arrives, and takes only a preview from there or later.
2. *The upgrade will give the same rows.* A write either makes the upgrade commit first, or the log lists the upgrade as put off, and then the write
   [commutes with it](release-records.md). A value that comes from the clock or from random numbers may still differ, so it can't be read.
3. *No older client sees otherwise.* Those go on reading the stored rows. So a read is refused if it uses what the migration writes and an earlier version has.

**What the first version missed.** It went by the migration's statements and the read's compiled program alone. Neither shows a computed default that
`ADD COLUMN` works out, the table that a full-text table takes its content from, a changed rowid or `sqlite_sequence`. Each gave a contradicted read, and is now refused.
So is every read beside a new generated column or index on an expression: an older client's row could fail it after a preview had shown the new version.
[Lists of words, checking pragmas and a database's own DDL](bugs/preview-is-contradicted.md) were found later.

**Options that lost.** None was built.

- *Serving every read from the preview.* A new client would see a price in cents, and an older one would afterwards see it in dollars.
- *Then serving older clients from it too.* That is right, given a logged fact that it has been shown. But each of their writes makes the preview stale, so the
  readers of a large, busy database would wait for minutes, and those are the clients that are served throughout today.
- *Reading the stored rows through the new version's lens.* It needs no run, but has no new index, table or backfilled column, and doesn't know if the upgrade fails.
- *Letting the upgrade pass the buffer's cap, or use the ballast.* See [one bug](bugs/put-off-upgrade-stops-reads-with-no-version.md) and [the other](bugs/small-upgrade-on-two-full-disks.md).

**Cost.** A group makes four previews at once, each with up to 8 MiB of changes in memory, and keeps 16 MiB of them. A database that is written all the time
can use half a core. Each such read goes to another thread.

**Limits.** The manual lists the reads that are still refused. Serving them needs the second option above, which is still not built.
`p9_a_changed_column_is_read_while_its_upgrade_is_put_off` is expected to fail.

**Tests.** The three that were marked, and the edge's scenarios in `previews.rs`.
