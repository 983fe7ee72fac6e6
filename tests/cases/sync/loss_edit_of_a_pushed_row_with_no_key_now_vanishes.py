"""A phone's edit of its pushed row with no key vanishes with no error, where it used to get the promised CONFLICT.

Y1, and docs/live.md: "If another writer has changed them, the push gets CONFLICT".
Cause: in `apply` of crates/sync/src/notes/keyless.rs, the rowid from `Placed::rowid` overrides the former tests. It is
the wrong one if the phone made two equal rows and deleted one, or if a release renumbered the rows.

With --control, the phone pulls before the other writer's change.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

TABLE = "CREATE TABLE visits(site, owner, hours)"
ADD = "INSERT INTO visits VALUES ('mill', 'ann', 1)"
OTHER = "INSERT INTO visits VALUES ('yard', 'cy', 9)"
DROP_FIRST = "DELETE FROM visits WHERE rowid = 1"
CHANGE = "UPDATE visits SET owner = 'bob' WHERE site = 'mill'"
REBUILD = """CREATE TABLE new(site, owner, hours CHECK (hours > 0)); INSERT INTO new SELECT * FROM visits;
DROP TABLE visits; ALTER TABLE new RENAME TO visits"""
KINDS: dict[str, tuple[str, list[str], str]] = {
    "twins": (TABLE, [ADD, ADD, DROP_FIRST], CHANGE),
    "rebuilt": (TABLE, [OTHER, ADD, DROP_FIRST], CHANGE),
}

with cluster() as c:
    lost = {}
    for db, (table, writes, change) in KINDS.items():
        c.publish(db, 1, table)
        c.create(db, db)
        phone = Phone(c, TURSO_JS, f"{db}/schema/1", db)
        assert not phone.refusal(*writes, "push")
        if db == "rebuilt":
            c.publish(db, 2, REBUILD)
            c.rows(db, OTHER.replace("yard", "shed"))
            c.rows(db, "DELETE FROM visits WHERE site = 'shed'")
        if CONTROL:
            phone.pull()
        c.rows(db, change)
        refusal = phone.refusal("UPDATE visits SET hours = 5 WHERE site = 'mill'", "push", "pull")
        got = c.rows(db, "SELECT * FROM visits WHERE site = 'mill'")
        if "another writer" not in refusal and got != [["mill", "bob", 5]]:
            lost[db] = got, refusal or "no error"
    finish(not lost, f"hours = 5 was lost in: {lost}")
