# A reseed's preview failed, and advised running a reseed

- **Found by:** a new test, in a whole run of CI. It had passed alone.
- **How it showed:** After the store was put back, `lake reseed --preview` got "the lake has stopped".
- **Cause:** A preview reads the store as it is. But it took an app's versions from the node's cache, which asks the stopped lake for any that it lacks.
- **Fix:** It then reads them from the store too.
- **Test:** `idle_databases_keep_a_default_whose_upgrade_the_store_has_lost`, which now asks each lake node. It failed 23 of 24 runs before, and none of 12 after.
  Restarting the nodes to empty their caches was tried first, and did not show it.
