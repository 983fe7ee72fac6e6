"""SQLAlchemy's `parts + labour` is '5100' for 5 and 100, as the catalogs call the columns text."""

# H4. The catalogs list untyped columns, and those of a view's expressions, as text, while results
# have them as bigint. A tool that reflects the table then writes `||` for `+`. 0.3.0 listed a
# table's as bigint. The control declares INTEGER.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

sa = need("sqlalchemy")

with cluster() as c:
    of = "INTEGER" if CONTROL else ""
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, parts {of}, labour {of});")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5, 100)")
    settle(c, "field")
    engine = sa.create_engine("postgresql+psycopg://" + postgres_url(c, "field").split("://")[1])
    jobs = sa.Table("jobs", sa.MetaData(), autoload_with=engine)
    with engine.connect() as db:
        got = list(db.execute(sa.select(jobs.c.parts, jobs.c.parts + jobs.c.labour)).one())
    expected = c.lake("field", "SELECT parts, parts + labour FROM jobs")[0]
    finish(got == expected, f"the query API has {expected}, and SQLAlchemy {got}")
