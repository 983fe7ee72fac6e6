"""Once its file's version is retired, an unpushed edit still lands in a later version's column of the same name.

Y1 and P6. The phone does as docs/live.md says for a retired version: "Open the file at a live version, and push".

Cause: at `VERSION_RETIRED`, `run_whole` in crates/gateway/src/database/pushes.rs runs the push under the URL's
version. It knows that the file's is another, and doesn't check that the names mean the same columns.

With --control, version 1 isn't retired.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

VERSIONS = {
    1: "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)",
    2: "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state",
    3: "CREATE TABLE other(id INTEGER PRIMARY KEY)",
    4: "ALTER TABLE jobs RENAME state TO region; ALTER TABLE jobs RENAME progress TO state",
}

with cluster() as c:
    (migrations := c.folder.parent / "migrations").mkdir()

    def publish(version: int, *flags: object) -> None:
        (migrations / f"{version:04}_step.sql").write_text(VERSIONS[version])
        published = c.cli("schema", "publish", "field", migrations, *flags)
        assert published.returncode == 0, published

    publish(1)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("UPDATE jobs SET state = 'done'")
    phone.close()
    publish(2)
    c.rows("acme/schema/2", "UPDATE jobs SET state = 'Texas'")
    if not CONTROL:
        publish(3, "--retire-before", 2)
        c.rows("acme/schema/3", "INSERT INTO other VALUES (1)")
    phone = Phone(c, TURSO_JS, "acme/schema/2")
    refusal = phone.refusal("push", "pull")
    if "gives it its former name" in refusal and not CONTROL:
        assert c.rows("acme", "SELECT * FROM jobs") == [[1, "open", "Texas"]]
        phone.close()
        publish(4)
        refusal = Phone(c, TURSO_JS, "acme/schema/4").refusal("push", "pull")
    got = c.rows("acme", "SELECT * FROM jobs")
    finish(not refusal and got == [[1, "done", "Texas"]], f"the home has {got}. {refusal}")
