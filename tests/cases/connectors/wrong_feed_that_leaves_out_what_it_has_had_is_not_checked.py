"""A feed goes on across a replaced column if it asks for all changes but those that it has had."""

# H3. The consumer keeps the old column's value. Reports that look alike must still be answered, and so
# must a feed that names a place after the release.

from harness import Failure, cluster, finish, now

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note);"
ALL = "SELECT h.id, h.note FROM history.jobs h"
HAD = "FROM history.jobs o WHERE o.{by} <= {seen}"
COUNT = f"(SELECT count(*) {HAD} AND o._lsn = h._lsn)"
JOINED = f"{ALL} LEFT JOIN history.jobs o ON o._lsn = h._lsn AND o.{{by}} <= {{seen}}"
LATER = "FILTER (WHERE _time > {time})"
NUMBER = "row_number() OVER (ORDER BY _snapshot, _lsn)"
TWICE = f"SELECT id, note FROM ({ALL} UNION ALL SELECT id, note {HAD}) u"
SIDES = f"""SELECT id, note FROM (SELECT id, note, -1 AS sign, 'had' AS side {HAD}
    UNION ALL SELECT id, note, 1, 'now' FROM history.jobs) u GROUP BY 1, 2"""
FEEDS = [
    f"{TWICE} GROUP BY 1, 2 HAVING count(*) = 1",
    f"{TWICE} GROUP BY 1, 2 HAVING count(id) < 2",
    f"{TWICE} GROUP BY 1, 2 HAVING count(*) % 2 <> 0",
    f"{TWICE} QUALIFY count(*) OVER (PARTITION BY id, note) = 1",
    f"{SIDES} HAVING count(DISTINCT side) = 1",
    f"{SIDES} HAVING sum(sign) > 0",
    f"{SIDES} HAVING min(side) = 'now'",
    f"{ALL} EXCEPT SELECT id, note {HAD}",
    f"{ALL} WHERE {{by}} <= {{far}} EXCEPT SELECT id, note {HAD}",
    f"{ALL} WHERE NOT EXISTS (SELECT 1 {HAD} AND o._lsn = h._lsn)",
    f"{ALL} WHERE id = 7 OR NOT EXISTS (SELECT 1 {HAD} AND o._lsn = h._lsn)",
    f"{ALL} WHERE _lsn NOT IN (SELECT _lsn {HAD})",
    f"{ALL} WHERE id NOT IN (SELECT id {HAD})",
    f"{ALL} WHERE (id IN (SELECT id {HAD})) IS NOT TRUE",
    f"{ALL} WHERE _lsn > ALL (SELECT _lsn {HAD})",
    f"{ALL} WHERE _lsn > (SELECT max(_lsn) {HAD} AND o._db_id = h._db_id)",
    f"{ALL} WHERE _lsn > (SELECT coalesce(max(_lsn), 0) {HAD} AND o._db_id = h._db_id)",
    f"{ALL} WHERE {COUNT} = 0",
    f"{ALL} WHERE {COUNT} < 1",
    f"{JOINED} WHERE o.id IS NULL",
    f"{JOINED} GROUP BY 1, 2 HAVING count(o.id) = 0",
    f"{ALL} GROUP BY 1, 2 HAVING count(*) FILTER (WHERE {{by}} <= {{seen}}) = 0",
    "SELECT id, max(note) FILTER (WHERE {by} > {seen}) FROM history.jobs GROUP BY id",
    "SELECT array_agg(note) FILTER (WHERE {by} > {seen}) FROM history.jobs",
    "SELECT id, max(CASE WHEN {by} > {seen} THEN note END) FROM history.jobs GROUP BY id",
    f"SELECT array_agg(id) {LATER}, array_agg(note || _lsn) {LATER} FROM history.jobs",
]
FROM_ANYWHERE = [
    f"{ALL} WHERE (SELECT count(*) FROM marks WHERE h._snapshot <= seen) = 0",
    f"{ALL} EXCEPT {ALL} WHERE _lsn <= 2",
    f"{ALL} ORDER BY _snapshot, _lsn, _seq OFFSET 1",
    f"{ALL} ORDER BY _db_id, _lsn OFFSET 1",
    f"SELECT note FROM ({ALL} ORDER BY _time OFFSET 1) s",
    f"{ALL} QUALIFY {NUMBER} > 1",
    "SELECT array_agg(note) FILTER (WHERE _lsn > 2) FROM history.jobs",
]
REPORTS = [
    f"{TWICE} GROUP BY 1, 2 ORDER BY count(*)",
    f"{TWICE} GROUP BY 1, 2 HAVING count(*) = 2",
    f"{TWICE} GROUP BY 1, 2 HAVING count(*) > 0",
    f"{SIDES} HAVING max(side) = 'now'",
    f"{SIDES} HAVING sum(sign) = 0",
    f"SELECT id FROM (SELECT id FROM jobs UNION ALL SELECT id {HAD}) u GROUP BY 1 HAVING count(*) = 1",
    f"{ALL} WHERE id IN (SELECT id {HAD})",
    f"{ALL} WHERE id = 7 OR id IN (SELECT id {HAD})",
    f"{ALL} WHERE id NOT IN (SELECT id FROM history.jobs WHERE _op = 'delete')",
    f"{ALL} WHERE {{by}} <= {{seen}} AND id NOT IN (SELECT id {HAD} AND _op = 'delete')",
    f"SELECT note FROM jobs WHERE id NOT IN (SELECT id {HAD})",
    f"SELECT note, id NOT IN (SELECT id {HAD}), {COUNT} FROM history.jobs h",
    f"{ALL} WHERE {COUNT} > 0",
    f"{ALL} WHERE (SELECT count(*) FROM marks WHERE h._snapshot <= seen) > 0",
    f"{ALL} WHERE _lsn = (SELECT max(_lsn) {HAD} AND o.id = h.id)",
    JOINED,
    f"{ALL} WHERE id NOT IN (SELECT id FROM history.jobs WHERE _time::date < current_date + 3)",
    f"{ALL} QUALIFY {NUMBER} > 1 ORDER BY _lsn LIMIT 10",
    f"{ALL} QUALIFY {NUMBER} >= 1",
    f"{JOINED} WHERE h.note IS DISTINCT FROM o.note",
    f"{ALL} GROUP BY 1, 2 HAVING count(*) FILTER (WHERE {{by}} <= {{seen}}) > 0",
    f"{ALL} ORDER BY {{by}} DESC OFFSET 1",
    f"{ALL} ORDER BY id, {{by}} OFFSET 1",
    f"{ALL} ORDER BY {{by}} OFFSET 0",
    f"{ALL} QUALIFY {NUMBER} BETWEEN 2 AND 9",
    f"{ALL} QUALIFY row_number() OVER (PARTITION BY id ORDER BY _lsn) > 1",
    "SELECT max(note) FILTER (WHERE extract(hour FROM _time) > 8) FROM history.jobs",
    "SELECT max(note), min(_time) FILTER (WHERE _lsn > 2) FROM history.jobs",
]

with cluster("--lakes", 1) as c:

    def places() -> list[dict[str, object]]:
        c.lake("field", "SELECT 1")
        seen = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
        time = f"'{now()}'"
        return [
            {"by": "_snapshot", "seen": seen, "far": 10**9, "time": time},
            {"by": "_time", "seen": time, "far": "'2200-01-01'", "time": time},
        ]

    def fill(queries: list[str], places: list[dict[str, object]]) -> set[str]:
        return {sql.format(**place) for sql in queries for place in places}

    c.publish("field", 1, JOBS + "CREATE TABLE marks(seen INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    before = places()
    c.rows("acme", f"INSERT INTO marks VALUES ({before[0]['seen']})")
    c.publish("field", 2, "ALTER TABLE jobs DROP COLUMN note; ALTER TABLE jobs ADD COLUMN note;")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    refused = fill(FEEDS + FROM_ANYWHERE, before)
    answered = fill(REPORTS, before) | fill(FEEDS, places())
    at, wrong = now(), []
    for sql in sorted(refused | answered):
        try:
            got: object = c.lake("field", sql, at)
            is_right = sql in answered
        except Failure as failure:
            got, is_right = failure, sql in refused and failure.code == "PAST_RETENTION"
        wrong += [f"{sql}: {got}"] * (not is_right)
    finish(not wrong, "\n".join(wrong) or "just the feeds from before the release are refused")
