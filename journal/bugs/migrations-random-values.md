# A migration's random values were shared or could be worked out

- **Found by:** the review of 0.3.0, and the tester of edges
- **Cases:** `leak_migration_randomblob_follows_from_database_id`, `leak_new_databases_share_their_random_secret`
- **How it showed:** Tokens followed from the database's id, and all new databases of an app got the same ones.
- **Cause:** The seed was the id alone. A creation ran with the id zero, once for a whole batch.
- **Fix:** Publishing draws a secret and keeps it in the plan, whose format is now 4. The key is a hash of that and the
  id. A creation is never replayed, so it uses fresh entropy, under versions of any format. One that draws makes only
  one database.
- **Data that it reached:** Values that were drawn stay: publish a release that draws them again. A home that upgrades
  through a version of 0.3.0 or earlier uses fresh entropy. A replay still gives the old values, as its past must, so a
  restore across that version finds that they differ and asks its user.
- **Cost:** If an app's migrations draw on an empty database, a group makes its databases one commit at a time.
- **Test:** The cases, and `versions/earlier.rs`.
