"""After a key goes from INT to TEXT, a phone's upsert or `INSERT OR IGNORE` misses each older row, makes a duplicate, and is rejected.

Promise: Y5, Y8 and docs/sync.md ("your statements compare ... as the server does", "use an upsert"). `WHERE id = '1'` finds the row.
journal/bugs/phone-compares-a-retyped-column-as-written.md has the cause. With --control the key was always TEXT.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, run_node

PROGRAM = """
import { open } from "@tidewater/sync";
import { betterSqlite3 } from "@tidewater/sync/better-sqlite3";
import Database from "better-sqlite3";
const [url, sql] = process.argv.slice(2);
const db = await open({ driver: betterSqlite3(new Database("acme.db")), url });
await db.sync();
await db.execute(sql);
console.log(JSON.stringify(await db.sync().then(() => "synced", String)));
await db.close();
"""

TABLE = "CREATE TABLE %s(id %s PRIMARY KEY, title TEXT);"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, TABLE % ("jobs", "TEXT" if IS_CONTROL else "INT"))
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.publish(
        "field",
        2,
        TABLE % ("n", "TEXT")
        + "INSERT INTO n SELECT * FROM jobs; DROP TABLE jobs; ALTER TABLE n RENAME TO jobs;",
    )
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES ('x', 'other')")
    upsert = (
        "INSERT INTO jobs VALUES ('1', 'new') ON CONFLICT(id) DO UPDATE SET title = excluded.title"
    )
    said = run_node(PROGRAM, f"{c.url}/db/acme/schema/2/", upsert, with_sync=True)
    [(title,)] = c.rows("acme/schema/2", "SELECT title FROM jobs WHERE id = '1'")
    finish(title == "new", f"the home has '{title}', and the phone said: {said}")
