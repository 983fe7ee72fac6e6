# The numbers of lost records were given out again

- **Found by:** the tester of the operator's tools.
- **How it showed:** The store was put back and a region emptied. After the reseed, `r4` gave other rows than it had before.
  The same happened if the region's disks were put back with the store, which was found while fixing this.
- **Cases:** `wrong_recovered_database_gives_out_lost_records_again`, `wrong_put_back_database_gives_out_lost_records_again`.
- **Cause:** A recovery went on from the lake's last LSN, even if the lake had lost later ones. A home that agreed with the
  lake was left alone, though both may have lost the same records.
- **Fix:** If the database's group has a loss after its last record, the lake first gets a reseed that changes no rows and skips
  LSNs. A write-off does the same. Letting the adoption itself skip was rejected, as every reader of the log expects gaps only
  before a reseed. After the store was put back, a group whose leader has restarted since has all its databases reseeded.
- **Data that it reached:** Numbers that were given out twice keep their later meaning.
- **Cost:** One more record for each such database. A reseed compares every database of such a group, and what those had
  buffered reaches the lake as one record.
- **Tests:** Both cases.
