# The store's clock alone measured an edge's silence

- **Found by:** A model, by reading the code.
- **How it showed:** If the store's clock was set forward after a note of silence, the lake reported too long a silence. For a region that had long lacked the catalog, a write-off then waited too little.
- **Cause:** Both ends of the span were the store's dates.
- **Fix:** The note holds the cluster's time, and the shorter of the two spans counts.
- **Cost and limits:** A note of 0.4.0 is empty, and goes by the store alone. The catalog's own span still rests on the catalog's clock.
- **Tests:** `a_silence_counts_only_as_far_as_the_stores_clock_and_the_clusters_agree`.

Two leads beside it were ruled out, by reading alone. A late put may bring `silent/N` back, but the store dates it when it lands, and any later
grant deletes it, so what it says is true. `wait_for_leases` may read another lake node's clock than the one that noted the end, but the
catalog's clock must have passed that end too, so one wrong clock only lengthens the wait.
