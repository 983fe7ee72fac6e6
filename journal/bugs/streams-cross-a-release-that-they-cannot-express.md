# Streams crossed releases that their events could not express

- **Found by:** independent testers, which were models.
- **How it showed:** A consumer that applied every event kept deleted rows, merged others, kept a replaced column's values, or lacked
  what a withdrawal brought back. An older listener heard nothing of a search table that was made again. None got an error.
- **Cause:** SQL's feed had rules for this, an app's stream had none, and a database's stream had a few of its own. A delete also went out
  under its record's key, whatever the listener's was.
- **Fix:** `schema/src/following.rs` has the rules for all three. An app's stream checks each release, and the version of each change.
  A name is compared with every earlier version's, since no event tells of a drop. An upgrade's updates and deletes are judged by the
  version before it too. A listener whose table has no key always gets rowids. A remade search table's rows come under the older
  version's table, after one refusal.
- **Found by the seeded test:** With seed 5, SQL's feed kept the values of a column that one release dropped and the next added again. A replay
  is now refused there too.
- **A fault of the fix:** It first refused a replaced column that has a default, though every row gets an update then. The case's control showed that.
- **Left as it was:** A listener that names no version is told of a release by `schema_version`, and its stream goes on.
- **Wrong guess:** Mapping remade tables in `Transaction::changes` would have given sync's copies each row twice, as they need the newest columns.
- **Cost:** One reload for each such release. While a database writes under a key that doesn't tell its rows by the consumer's, as in a
  stage or after a failed upgrade, each such write costs a reload. That now includes inserts, unless the consumer's key has all of the
  other's columns. At a release that adds a name, a stream reads all the app's earlier versions.
- **Tests:** In `streams/`, the cases of `apps_stream` and `older_listener`, and `promise_every_feed_ends_equal_or_refused_after_random_releases`.
