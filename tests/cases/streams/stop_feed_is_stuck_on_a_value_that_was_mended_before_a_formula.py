"""A release that mends bad JSON and adds a virtual column over it stops the SQL feed with BAD_REQUEST at every try.

Promises H3 and H10. The home and the live table are sound. The consumer gets neither its changes nor PAST_RETENTION,
at which it would load the table again. With --control, the earlier value is valid JSON.
"""

from connectors_kit import CONTROL, settle
from harness import Failure, cluster, finish

RELEASE = """
UPDATE jobs SET details = '{}' WHERE NOT json_valid(details);
ALTER TABLE jobs ADD COLUMN kind AS (details ->> 'kind');
"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, details TEXT)")
    c.create("acme", "field")
    settle(c, "field")
    bound = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT * FROM jobs"})[
        "snapshot"
    ]
    c.rows("acme", f"INSERT INTO jobs VALUES (1, '{'{}' if CONTROL else ''}')")
    c.publish("field", 2, RELEASE)
    assert c.rows("acme", "SELECT * FROM jobs") == [[1, "{}", None]]
    assert c.lake("field", "SELECT id, details, kind FROM jobs") == [[1, "{}", None]]
    feed = f"SELECT * FROM history.jobs WHERE _snapshot > {bound} ORDER BY _db_id, _lsn, _seq"
    try:
        reply = c.manage("POST", "lake/query", {"app": "field", "sql": feed})
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the feed gets {failure}")
    finish(len(reply["rows"]) == 2, f"the feed has {len(reply['rows'])} changes")
