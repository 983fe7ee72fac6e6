# History outlasted its retention

**Found by:** the reviews of 0.3.0 and of its caveats.

**How it showed:** Nothing expired while one region was cut off. Under a short retention, a deleted database's rows
stayed for an hour.

**Cause:** The horizon followed the slowest group's clock. A base was cut again for ended rows only once it was an
hour old.

**Fix:** The horizon follows the lake node's clock as far as any group's agrees. Late records come in later snapshots,
so they are kept whatever their time. The hour is now 10 s, so a sixteenth of the retention decides.

**Data that it has reached:** It expires after the upgrade.

**Cost:** With a retention under 16 hours, quiet tables are rewritten more often. A region that is cut off for longer
than the retention can't be read at the times that have expired meanwhile.

**Test:** `promise_retention_stops_while_one_region_is_cut_off` and `promise_deleted_database_outlasts_retention`.
