"""A table's whole history is refused once a release that gave it a default is past retention."""

# It was empty then, so none of its changes has expired. Its twin, with no default, is answered.

from harness import Failure, cluster, finish, until

with cluster("--lakes", 1, "--retention", "10s") as c:

    def history(table: str) -> object:
        try:
            return c.lake("field", f"SELECT n FROM history.{table}")
        except Failure as failure:
            return failure.code

    def has_expired() -> bool:
        c.rows("acme", "INSERT INTO busy VALUES (1)")
        c.manage("POST", "lake/compact", {})
        return history("busy") == "PAST_RETENTION"

    c.publish("field", 1, "CREATE TABLE jobs(n); CREATE TABLE twin(n); CREATE TABLE busy(n);")
    c.create("acme", "field")
    c.publish("field", 2, "ALTER TABLE jobs ADD state DEFAULT 1; ALTER TABLE twin ADD state;")
    assert until(has_expired, 60), "nothing expired"
    for table in "jobs", "twin":
        c.rows("acme", f"INSERT INTO {table}(n) VALUES (1)")
    assert history("twin") == [[1]]
    got = history("jobs")
    finish(got == [[1]], f"the whole history is {got}")
