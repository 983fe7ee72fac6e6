# A reseed left the catalog pointing at a move that was lost

- **Found by:** the tester of the operator's tools.
- **How it showed:** A region and the store were put back, and the catalog was not. A database had since moved to another group of that region. After the reseed, other regions said that
  its home had lost it, and a delete freed its name while its own region went on serving it.
- **Cause:** The catalog's hint gives way only to a higher epoch. The reseed offered it the old copy's, and never the one that it then gave that copy.
- **Fix:** A reseeded database's epoch outranks the catalog's too, and the catalog is pointed at it before the group serves. In a group that was put back, a copy that the catalog
  has in a later epoch is reseeded even if it agrees with the lake, as it does if the move never got there.
- **Data that it reached:** Another reseed finds the copy's higher epoch, and points the catalog at it.
- **Cost:** One write to the catalog for each 128 databases that are reseeded.
- **Test:** `stop_reseed_leaves_the_catalog_pointing_at_a_lost_move`.
