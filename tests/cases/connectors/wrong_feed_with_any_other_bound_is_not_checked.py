"""A feed goes on across a replaced table if its bound is on `_lsn` or `_time`, or is computed from them."""

# H3. What can't be a lower bound from before the release must still be answered.

from harness import Failure, cluster, finish, now

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY);"
ALL = "SELECT id FROM history.jobs h"
REFUSED = [
    f"{ALL} WHERE _lsn > 2",
    f"{ALL} WHERE (_db = 'acme' AND _lsn > 2) OR _db <> 'acme'",
    f"{ALL} WHERE _time > (SELECT at::timestamptz FROM marks)",
    f"{ALL} WHERE extract(epoch FROM _time) > 5",
    f"{ALL} WHERE abs(_snapshot) > 1",
    f"{ALL} WHERE -_snapshot < -1",
    f"{ALL} WHERE 100 - _snapshot < 99",
    f"{ALL} WHERE nullif(_snapshot > 1, false) IS NOT NULL",
    f"{ALL} WHERE _snapshot NOT IN (SELECT seen FROM marks)",
    f"{ALL} WHERE NOT EXISTS (SELECT 1 FROM marks WHERE h._snapshot <= seen)",
    f"{ALL} LEFT JOIN marks ON _snapshot <= seen WHERE seen IS NULL",
    f"{ALL} GROUP BY id HAVING max(_snapshot) > 1",
    "SELECT id FROM (SELECT id, _snapshot AS s FROM history.jobs ORDER BY 2 LIMIT 9) h WHERE s > 1",
    "SELECT id FROM (SELECT id, _lsn AS n FROM history.jobs UNION ALL SELECT 0, 0) h WHERE n > 1",
]
ANSWERED = [
    ALL,
    f"{ALL} WHERE _snapshot > 0",
    f"{ALL} WHERE _time > '2001-01-01'",
    f"{ALL} WHERE _time > '{{time}}' AND _lsn > 2",
    f"{ALL} WHERE _snapshot > {{snapshot}} AND _time > '2001-01-01' AND abs(_lsn) > 2",
    f"{ALL} WHERE _snapshot BETWEEN {{snapshot}} + 1 AND 1e9 AND id / 1 = 2",
    f"{ALL} WHERE _lsn <= 99 AND _time < now() + interval '1 hour'",
    f"{ALL} JOIN jobs j USING (id) WHERE h._lsn = j._lsn",
    f"{ALL} WHERE _lsn = (SELECT max(_lsn) FROM history.jobs WHERE id = h.id)",
    f"{ALL} WHERE NOT EXISTS (SELECT 1 FROM history.jobs l WHERE l.id = h.id AND l._lsn > h._lsn)",
    f"{ALL} WHERE id IN (SELECT 2 FROM history.marks WHERE _lsn > 1)",
    f"{ALL} GROUP BY id HAVING count(_lsn) > 0 AND max(_time) - min(_time) < interval '1 day'",
    f"{ALL} QUALIFY row_number() OVER (PARTITION BY id ORDER BY _lsn DESC) = 1",
    f"{ALL} QUALIFY lead(_lsn) OVER (PARTITION BY id ORDER BY _lsn) IS NULL",
    """WITH RECURSIVE r AS (SELECT id, _lsn FROM history.jobs UNION ALL
       SELECT h.id, h._lsn FROM r JOIN history.jobs h ON h._lsn = r._lsn + 1) SELECT id FROM r""",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS + "CREATE TABLE marks(seen INT, at TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.rows("acme", f"INSERT INTO marks VALUES (1, '{now()}')")
    c.publish("field", 2, "DROP TABLE jobs;" + JOBS)
    c.lake("field", "SELECT 1")
    snapshot = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
    time = now()
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    at, wrong = now(), []
    for sql in REFUSED + ANSWERED:
        try:
            got: object = c.lake("field", sql.format(snapshot=snapshot, time=time), at)
        except Failure as failure:
            got = failure.code if failure.code == "PAST_RETENTION" else failure
        wrong += [f"{sql}: {got}"] * (got != ("PAST_RETENTION" if sql in REFUSED else [[2]]))
    finish(not wrong, "\n".join(wrong) or "just the possible lower bounds are refused")
