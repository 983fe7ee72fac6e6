"""Numbers beside text become text, quotients doubles, a jsonb json, and an empty `bit_xor` 0."""

# H5. Each answer is PostgreSQL's, or a home's where PostgreSQL refuses the query.

import json

from analysts_kit import conversation, reply_text
from harness import Failure, cluster, finish, now

BLEND = "coalesce(hours, 'none')"
RECURSION = """WITH RECURSIVE w(id, done) AS (SELECT id, done + 0 FROM jobs WHERE id = 1 UNION ALL
    SELECT j.id, w.done + j.done FROM w JOIN jobs j ON j.id = w.id + 1) SELECT done FROM w ORDER BY id"""
ANSWERS: dict[str, object] = {
    f"SELECT {BLEND} FROM jobs ORDER BY 1": [[9], [10], ["none"]],
    "SELECT min(v) FROM (SELECT hours AS v FROM jobs UNION SELECT note FROM jobs) u": [[9]],
    "SELECT min(v) FROM (VALUES (10), (9), ('x')) u(v)": [[9]],
    "SELECT greatest(hours, 11), least(hours, note) FROM jobs WHERE id = 2": [[11, 10]],
    "SELECT lag(hours, 1, 'none') OVER (ORDER BY id) FROM jobs ORDER BY id": [["none"], [9], [10]],
    f"SELECT upper({BLEND}) || {BLEND}, {BLEND}::text FROM jobs WHERE id <> 2 ORDER BY id": [
        ["99", "9"],
        ["NONEnone", "none"],
    ],
    f"SELECT id FROM jobs WHERE {BLEND} LIKE '1%' OR {BLEND} = 'none' ORDER BY 1": [[2], [3]],
    f"SELECT try_cast({BLEND} AS int) + 1 FROM jobs ORDER BY id": [[10], [11], [None]],
    f"SELECT string_agg({BLEND}, ',' ORDER BY id) FROM jobs": [["9,10,none"]],
    "SELECT array_to_string(ARRAY[hours, note], '') FROM jobs WHERE id = 1": [["9x"]],
    "SELECT bit_xor(hours) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM jobs "
    "ORDER BY id": [[10], [None], [None]],
    """SELECT j -> 'a' -> 0, j #> '{a}' ->> -1, j -> 'a' ->> 1, j #> '{a,0}', j -> 0, j::json -> 'a' -> 0
       FROM (SELECT '{"a":3}'::jsonb AS j) t""": [["3", "3", None, None, None, None]],
    "SELECT coalesce(NULL::jsonb, '[1,2]'), (array_agg('3'::jsonb))[1] ->> 0, array_agg('3'::jsonb)": [
        ["[1, 2]", "3", "{3}"]
    ],
    RECURSION: [[1], [1], [2]],
    "SELECT id AS n FROM jobs GROUP BY id HAVING n > 2 UNION SELECT 1 ORDER BY n DESC": [[3], [1]],
    """WITH RECURSIVE w(id) AS (SELECT 1 UNION ALL SELECT j.id AS n FROM w JOIN jobs j
       ON j.id = w.id + 1 GROUP BY j.id HAVING n < 3) SELECT id FROM w ORDER BY 1""": [[1], [2]],
}
QUOTIENTS = "SELECT 9007199254740993::numeric / 1, avg(hours), 1::numeric / 3 FROM jobs"
DIGITS = ["9007199254740993.0", "9.5", "0.33333333333333333333"]

with cluster("--lakes", 1) as c:
    c.publish(
        "field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INT, note TEXT, done BOOL);"
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 9, 'x', 1), (2, 10, 'y', 0), (3, NULL, 'z', 1)")
    at, wrong = now(), []
    for sql, expected in ANSWERS.items():
        try:
            got: object = c.lake("field", sql, at)
        except Failure as failure:
            got = failure
        wrong += [f"{sql}: expected {expected}, got {got}"] * (got != expected)
    if wrong:
        finish(False, "\n".join(wrong))

    ask = {"app": "field", "sql": QUOTIENTS}
    assert json.loads(reply_text(c, ask)[1], parse_float=str)["rows"] == [DIGITS]
    assert reply_text(c, ask | {"format": "csv"})[1].split()[-1] == ",".join(DIGITS)
    assert conversation(c, "field", [QUOTIENTS]) == [[DIGITS]]
    status, text = reply_text(c, ask | {"format": "parquet"})
    finish(status == 400 and "round a numeric" in text, f"Parquet gave {status}")
