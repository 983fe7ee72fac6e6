# Spare log segments kept a disk full

- **Found by:** A model, by reading the code.
- **How it showed:** Writes got `BUFFER_FULL` for good, while the log kept up to 24 segments that held nothing.
- **Cause:** Only an erasure deleted them.
- **Fix:** They take no more than the room that is left for writes. Two always stay, for the log to go on in.
- **Cost:** On a disk that is nearly full, the log more often grows a new file, whose syncs are slower.
- **Test:** `the_log_gives_back_its_spare_segments_when_the_disk_is_full`.
