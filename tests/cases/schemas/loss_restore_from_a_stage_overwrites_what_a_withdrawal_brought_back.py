"""A restore from a staged moment writes a withdrawn column's values over its older namesake's."""

from harness import cluster, now
from stages_kit import JOBS, Team, expect

REUSES = [
    "ALTER TABLE jobs DROP price; ALTER TABLE jobs ADD price INTEGER;",
    "ALTER TABLE jobs RENAME price TO pence; ALTER TABLE jobs ADD price INTEGER;",
    "ALTER TABLE jobs DROP price; ALTER TABLE jobs ADD price;"
    "DROP TABLE tags; CREATE TABLE tags(n);",
]
READ = "SELECT title, price, (SELECT group_concat(n) FROM tags) FROM jobs"

with cluster() as c:
    team = Team(c, ["acme"], JOBS + "CREATE TABLE tags(n);")
    c.rows("acme", "INSERT INTO tags VALUES ('old')")
    for turn, sql in enumerate(REUSES):
        team.publish("2_again.sql", sql, "--stage", "acme")
        c.rows("acme", "UPDATE jobs SET price = 7")
        if "tags" in sql:
            c.rows("acme", "INSERT INTO tags VALUES ('new')")
        staged = now()
        team.rollout("--withdraw", "--abandon-writes", "jobs.price", "--abandon-writes", "tags")
        for flags in (["--without-release", 3 + 2 * turn], []):
            c.rows("acme", "UPDATE jobs SET title = 'spoilt', price = 0")
            team.run("db", "restore", "acme", staged, *flags)
            expect(f"after {sql} and {flags}", c.rows("acme", READ), [["pump", 700, "old"]])
