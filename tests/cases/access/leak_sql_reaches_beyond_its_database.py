"""A client's SQL opens another file, loads code, or reaches its database's raw pages (A6)."""

from edge_kit import attempt
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    file = c.folder / "other.db"
    statements = [
        f"ATTACH '{file}' AS other",
        "ATTACH ':memory:' AS other",
        f"VACUUM INTO '{file}'",
        f"SELECT load_extension('{file}')",
        "PRAGMA writable_schema = ON",
        "SELECT * FROM sqlite_dbpage",
    ]
    taken = [sql for sql in statements if not isinstance(attempt(c, "acme", sql), str)]
    assert c.rows("acme", "SELECT count(*) FROM jobs") == [[0]]
    finish(not taken and not file.exists(), f"taken: {taken}. The file exists: {file.exists()}")
