"""A new row gets the children in a dropped table whose parent was deleted under 0.3.1."""

from harness import call, finish, now, patiently
from lost_keys_kit import updated

OWNED = """SELECT name, url FROM jobs JOIN photos ON job = id
    UNION ALL SELECT name, tag FROM jobs JOIN tags ON name = job ORDER BY 1, 2"""
KEPT = [["ANN", "ann"], ["ANN", "old ann"], ["flo", "flo"], ["flo", "old flo"]]

with updated() as c:

    def run(path: str, sql: str) -> None:
        url = f"{c.url}/db/{path}/v2/pipeline"
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        reply = patiently(lambda: call("POST", url, body, c.token), 30)
        assert reply["results"][0]["type"] == "ok", reply

    wrong = []
    for db, version in [("acme", 1), ("bolt", 2)]:
        writer, reader = f"{db}/schema/{version}", f"{db}/schema/1"
        assert c.rows(reader, "SELECT count(*) FROM photos") == [[6]]
        run(writer, "INSERT INTO jobs(name) VALUES ('Bob')")
        run(writer, "UPDATE jobs SET id = 3, name = 'cy' WHERE id = 2")
        run(writer, "UPDATE jobs SET name = 'ANN' WHERE id = 1")
        run(writer, "PRAGMA foreign_keys = OFF; INSERT INTO jobs VALUES (6, 'flo')")
        run(
            reader,
            """BEGIN; INSERT INTO tags VALUES ('tag', 'dee'); INSERT INTO jobs VALUES (4, 'dee');
            INSERT INTO photos VALUES (4, 'photo'); COMMIT""",
        )
        assert c.rows(reader, "SELECT url FROM photos WHERE job = 5") == [["ed"]]
        run(writer, "INSERT INTO jobs VALUES (5, 'ed'); INSERT INTO jobs VALUES (7, 'gus')")
        for path in [reader, f"{db}/at/{now()}/schema/1"]:
            got = c.rows(path, OWNED)
            wrong += [f"{path}: {got}"] * (got != sorted([*KEPT, ["dee", "photo"], ["dee", "tag"]]))
    finish(not wrong, f"expected each job to have just its own children, got {wrong}")
