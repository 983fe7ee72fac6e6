"""When an app's update names the next version in its URL, an unpushed edit overwrites another column.

Y1 and P6: a push applies what was written, under its writer's version. The known issues say that naming
the version in the URL is the way round shifted columns. Here every URL names one.

Cause: nothing ties a file to its version. `Current::since` in crates/sync/src/keeper.rs sends all of version 2's
pages to a file of version 1, and the client replays its edit by the column's place. If it pushes first, the
home takes version 1's names as version 2's, which goes wrong where a release gave a name to a new column.

With --control, the phone pushes before its app is updated.
"""

from harness import Rows, cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

RELEASES: list[tuple[str, list[str], Rows]] = [
    ("ALTER TABLE jobs DROP fax", ["pull", "push"], [[1, "done", "Ada"]]),
    (
        "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state",
        ["push", "pull"],
        [[1, "none", "done", "Ada", None]],
    ),
]

with cluster() as c:
    verdicts: list[tuple[bool, str]] = []
    for number, (release, orders, expected) in enumerate(RELEASES):
        app, db = f"field-{number}", f"acme-{number}"
        c.publish(app, 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, fax, state, customer)")
        c.create(db, app)
        c.rows(db, "INSERT INTO jobs VALUES (1, 'none', 'open', 'Ada')")
        phone = Phone(c, TURSO_JS, f"{db}/schema/1", db)
        phone.sql("UPDATE jobs SET state = 'done'")
        if CONTROL:
            phone.push()
        phone.close()
        c.publish(app, 2, release)
        phone = Phone(c, TURSO_JS, f"{db}/schema/2", db)
        refusal = phone.refusal(*orders)
        if orders[0] == "pull" and "push first" in refusal:
            phone.close()
            refusal = Phone(c, TURSO_JS, f"{db}/schema/2", db).refusal("push", "pull")
        got = c.rows(db, "SELECT * FROM jobs")
        verdicts.append((not refusal and got == expected, f"the home has {got}. {refusal}"))
    finish(all(it[0] for it in verdicts), "; ".join(it[1] for it in verdicts))
