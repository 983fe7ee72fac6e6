# A dropped table's rows stayed in the store while releases went on

- **Found by:** the tester of the operator's tools.
- **How it showed:** A release dropped and retired a table. After six times the retention its 2 MB were still in use, as long as later releases kept coming. A longer run showed that its columns went by another rule after 15 minutes, and that its rows' envelopes and `WITHOUT ROWID` keys had no such rule.
- **Cause:** A base left the table out only for databases that had the app's newest version at the horizon. An app that releases more often than its retention has none.
- **Fix:** It goes by the first version whose oldest live version is past the table's last, which is the one at which a home drops the rows.
- **Data that it reached:** The oldest base of a dropped table is cut again every sixteenth of the retention, so those rows go too.
- **Cost:** That base reads each version since the drop.
- **Test:** `leak_dropped_table_outlasts_retention_while_releases_go_on`.
