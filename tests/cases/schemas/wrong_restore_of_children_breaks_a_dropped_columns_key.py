"""A narrow restore brings back a job whose site is gone, and an old client sees it under the next site."""

# A release has dropped the column that refers to the site, or the sites too.

from harness import Failure, call, finish
from schemas_kit import Workspace, is_refusal, workspace

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, site INT REFERENCES sites);"""
DROP = "ALTER TABLE jobs DROP site;"
WAYS: dict[str, tuple[str, dict[str, object]]] = {
    "table": (DROP, {"table": "jobs"}),
    "deleted": (DROP, {"only_deleted": True}),
    "both": (DROP, {"table": "jobs", "only_deleted": True}),
    "no-parent": (DROP + "DROP TABLE sites;", {"table": "jobs"}),
    "no-child": ("DROP TABLE jobs;", {"only_deleted": True}),
}
JOIN = "SELECT title, name FROM jobs LEFT JOIN sites ON site = sites.id ORDER BY jobs.id"
DELETE = ["DELETE FROM jobs WHERE id = 2", "DELETE FROM sites WHERE id = 2"]


def released(name: str, release: str) -> tuple[Workspace, str]:
    w = Workspace(first.c, SCHEMA, name)
    w.write("INSERT INTO sites VALUES (1, 'Mill'), (2, 'Dock')")
    w.write("INSERT INTO jobs VALUES (1, 'roof', 1), (2, 'pump', 2)")
    then = w.moment()
    w.publish(release)
    w.upgrade()
    return w, then


with workspace() as first:
    wrong = []
    for name, (release, options) in WAYS.items():
        for when in ["before", "after"]:
            w, then = released(f"{name}-{when}", release)
            then = then if when == "before" else w.moment()
            w.write(*DELETE, "INSERT INTO sites(name) VALUES ('Yard')", version=1)
            try:
                w.restore(then, **options)
            except Failure as failure:
                assert is_refusal(failure) and "__hidden__" not in str(failure), failure
            if (got := w.rows(JOIN, 1)) != [["roof", "Mill"]]:
                wrong.append(f"{w.name}: {got}")

    # The advice works.
    w, then = released("parent-first", DROP)
    w.write(*DELETE)
    w.restore_or_fail(then, table="sites")
    w.restore_or_fail(then, table="jobs")
    assert w.rows(JOIN, 1) == [["roof", "Mill"], ["pump", "Dock"]]
    w.write(*DELETE)
    w.restore_or_fail(then, only_deleted=True)
    assert w.rows(JOIN, 1) == [["roof", "Mill"], ["pump", "Dock"]]

    # A reference that is broken already is not the restore's doing.
    damage = ["PRAGMA foreign_keys = OFF", DELETE[1], "UPDATE jobs SET title = NULL"]
    steps = [{"type": "execute", "stmt": {"sql": it}} for it in damage]
    call("POST", f"{w.c.url}/db/{w.name}/v2/pipeline", {"requests": steps}, w.c.token)
    assert w.rows("SELECT site FROM jobs", 1) == [[1], [2]]
    assert w.rows(JOIN, 1) == [[None, "Mill"], [None, None]]
    w.restore_or_fail(then, table="jobs")
    assert w.rows("SELECT title FROM jobs") == [["roof"], ["pump"]]
    finish(not wrong, f"expected no job at the yard, got {wrong}")
