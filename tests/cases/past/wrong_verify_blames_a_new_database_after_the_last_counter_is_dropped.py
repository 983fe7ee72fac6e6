"""`db verify` says that the lake differs for every database created after an app's last AUTOINCREMENT table was dropped and retired."""

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.publish(
        "field", 1, "CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE b(x);"
    )
    c.manage("PUT", "apps/field/versions/2", {"sql": "DROP TABLE a;", "retire_before": 2})
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO b VALUES (1)")
    done = c.cli("db", "verify", "--all")
    finish(done.returncode == 0, done.stdout + done.stderr)
