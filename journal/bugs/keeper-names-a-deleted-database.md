# A keeper named a deleted database while its region was cut off

**Found by:** a tester of 0.5.0, a model.

**How it showed:** In a region of six edges that lacked the catalog, a name that had been deleted and made again stayed unavailable through some edges.

**Cause:** Only the node that ran a delete forgets the name, so its keeper went on naming the old database. The edge that was told so got `NOT_FOUND` there, and then asked only the catalog.

**Fix:** If the catalog fails, or takes over a second, the edge asks its region for another database of that name, and remembers it.

**Dropped:** Asking the region first. Every request for a deleted name would then go to all of a region's edges. Telling the keeper to forget needs a new message, and would only save each edge one detour.

**Test:** `stop_keeper_names_a_deleted_database_while_its_region_is_cut_off`.
