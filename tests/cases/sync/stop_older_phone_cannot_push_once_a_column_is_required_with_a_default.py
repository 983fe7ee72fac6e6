"""After a release makes a column required and gives it a default, an older phone's pushes fail for good.

The phone inserts a row without naming that column. The same INSERT at the same version works at the
home, and the release is the usual one of Prisma or Django, which needs no `--retire-before`. Every
later edit on that phone is stranded behind the insert. Its file was downloaded after the release.

Promise: docs/schema-changes.md, "What each change does": older clients "get the new default", and
docs/live.md: "the phone syncs at that version until it is retired" (Y1).

Cause: `Shape::definition` in crates/sync/src/shape.rs gives the file the older version's defaults. A
push names every column, so it sends the old default, NULL, and the home takes that for the app's value.

With --control the phone's INSERT names the column.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

# As Prisma writes it for `notes String?` becoming `notes String @default("")`.
RELEASE = """
PRAGMA defer_foreign_keys=ON;
PRAGMA foreign_keys=OFF;
CREATE TABLE "new_Job" ("id" TEXT NOT NULL PRIMARY KEY, "state" TEXT, "notes" TEXT NOT NULL DEFAULT '');
INSERT INTO "new_Job" ("id", "notes", "state") SELECT "id", coalesce("notes", '') AS "notes", "state" FROM "Job";
DROP TABLE "Job";
ALTER TABLE "new_Job" RENAME TO "Job";
PRAGMA foreign_keys=ON;
PRAGMA defer_foreign_keys=OFF;
"""
INSERT = "INSERT INTO Job(id, state) VALUES ('{}', 'booked')"

with cluster() as c:
    c.publish(
        "field",
        1,
        'CREATE TABLE "Job" ("id" TEXT NOT NULL PRIMARY KEY, "state" TEXT, "notes" TEXT)',
    )
    c.create("acme", "field")
    c.publish("field", 2, RELEASE)
    c.rows("acme/schema/1", INSERT.format("a"))

    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("INSERT INTO Job VALUES ('b', 'booked', '')" if CONTROL else INSERT.format("b"))
    phone.refusal("push")
    phone.pull()
    phone.sql("UPDATE Job SET state = 'done' WHERE id = 'a'")
    refusal = phone.refusal("push")
    phone.close()
    rows = c.rows("acme", "SELECT * FROM Job ORDER BY id")

finish(rows == [["a", "done", ""], ["b", "booked", ""]], f"the home has {rows}. {refusal}")
