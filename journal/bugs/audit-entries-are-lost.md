# Audit entries went with one disk, one bit or a copy of the catalog

Found by the review of 0.3.0 and the tester of the manual's caveats. Cases:
`access/loss_audit_entry_goes_with_one_disk`, `access/wrong_flipped_bit_changes_an_audit_entry`,
`access/loss_audit_entry_goes_with_the_catalogs_copy`.

**How it showed.** A read was missing from the trail, or was listed under another database, with no warning.

**Cause.** An entry was on one disk, with no checksum, and was given to the catalog once.

**Fix.** A second node syncs each entry before the reply, and both hand it over. So a refusal stays as a mark, which a
late copy can't undo. Lines have checksums, in `audit-2`. A node keeps its last 10,000 entries, and gives them again if
the catalog lacks the newest.

**Data.** `audit-1` is taken over at the first start. Entries that were lost stay lost.

**Cost.** Each audited call waits for a second sync, and is refused at a node that reaches no other.

**Tests.** The three cases, and `the_earlier_file_is_taken_over_and_no_flipped_bit_changes_an_entry`.
