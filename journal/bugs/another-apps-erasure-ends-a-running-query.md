# Another app's erasure ended a running query

- **Found by:** an independent tester, which was a model.
- **How it showed:** With a short `erase_seconds`, a slowly read query broke off at its first replaced file.
- **Cause:** A scan that planned again failed if the purge of any database that it doesn't hide had begun.
- **Fix:** It fails only for a database in its shard, in what is left of its range, among those that it names, and of its app.
- **Cost:** One lookup of that database's app, only where the scan used to fail.
- **Tests:** `promise_another_apps_erasure_ends_a_running_query`.
