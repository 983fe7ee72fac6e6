"""Withdrawing a release drops what clients wrote to a column that it added, and doesn't ask for `--abandon-writes`."""

from harness import cluster, finish

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN note TEXT")
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES (1, 'the key is under the mat')")
    done = c.cli("schema", "rollout", "field", "--withdraw")
    if done.returncode:
        finish("--abandon-writes" in done.stderr, f"it was refused with {done.stderr}")
    finish(
        False, f"it was withdrawn unasked, and left {c.rows('acme/schema/3', 'SELECT * FROM jobs')}"
    )
