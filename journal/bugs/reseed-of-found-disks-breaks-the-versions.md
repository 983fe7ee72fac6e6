# A reseed of found disks broke the catalog's versions

- **Found by:** an independent tester, which was a model.
- **How it showed:** The disks had another version 2 than the lake. The reseed failed half-way, and so did every later
  one.
- **Cause:** Versions were compared only if the store was behind, and the catalog took a version 3 on top of the wrong
  version 2.
- **Fix:** Every reseed compares them first, and the catalog relearns no version that doesn't follow its newest.
- **Cost and limits:** A catalog that was already broken in this way is not mended.
- **Tests:** `stop_reseed_of_found_disks_breaks_the_catalogs_versions_for_good`.
