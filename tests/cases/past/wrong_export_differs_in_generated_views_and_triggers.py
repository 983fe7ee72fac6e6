"""Generated views and triggers over retyped columns give in an export what they give at the home."""

# A number on the command line is another seed.

import random
import re
import sqlite3
import sys
from contextlib import closing

from harness import Failure, finish
from schemas_kit import workspace

SEED = int(sys.argv[1]) if sys.argv[1:] and sys.argv[1].isdigit() else 0
draw = random.Random(SEED)
RETYPES = [
    ("TEXT", "INTEGER"),
    ("TEXT", "INTEGER COLLATE NOCASE"),
    ("", "REAL"),
    ("", "TEXT"),
    ("", "TEXT COLLATE NOCASE"),
]
VALUES = ["'007'", "'50'", "7", "NULL", "'abc'", "'7'", "100", "'ABC'", "'2.50'", "2.5", "'08'"]
CONSTANTS = ["7", "'7'", "10", "'50'", "'abc'", "2.5", "NULL", "'007'"]

# C is a retyped column, V any value, P a condition, T a table with id and cost, and K a constant.
FORMS = {
    "V": (
        "C | C | C | (C) | K | x.id | +C | -C | C + 1 | C / 2 | C || '' | length(C) | typeof(C) |"
        " coalesce(C, K) | max(C, K) | nullif(C, K) | abs(C) | CAST(C AS INTEGER) |"
        " CAST(C AS TEXT) | CASE WHEN P THEN C ELSE K END | CASE C WHEN K THEN 1 ELSE 0 END |"
        " (SELECT cost FROM T ORDER BY id LIMIT 1) | (SELECT max(cost) FROM T) | iif(P, V, V)"
    ),
    "P": (
        "C = K | V = V | K = C | C > V | V <= C | C IS NOT V | C IN (K, K) | K IN (C, K) |"
        " C BETWEEN K AND V | V NOT BETWEEN 1 AND C | C IN (SELECT cost FROM T) | C LIKE '0%' |"
        " V NOT IN (SELECT cost FROM T WHERE cost NOTNULL) | (C, x.id) > (K, 2) | NOT P | P AND P |"
        " (P OR P) | C IS NULL | C COLLATE NOCASE = K |"
        " EXISTS (SELECT 1 FROM parts p WHERE p.cost = x.cost AND p.id <> x.id)"
    ),
    "C": "cost | x.cost",
    "T": "jobs | jobs | jobs | parts | plain | passed | (Q) | (SELECT * FROM T)",
    "Q": (
        "SELECT id, cost FROM T x WHERE P | SELECT id, V AS cost FROM T x |"
        " SELECT x.* FROM T x ORDER BY 2, 1 LIMIT 6 | SELECT DISTINCT * FROM T x |"
        " SELECT DISTINCT id % 2 AS id, cost FROM T x | SELECT min(id) id, cost FROM T x GROUP BY 2"
    ),
    "J": "UNION | UNION ALL | INTERSECT | EXCEPT",
    "S": "JOIN | LEFT JOIN | RIGHT JOIN | FULL JOIN",
    "K": " | ".join(CONSTANTS),
}
# Where a view's order is the planner's to choose, it begins with ~.
VIEWS = """
Q
SELECT V, V FROM T x WHERE P
SELECT id, V AS v FROM T x ORDER BY v DESC, id
SELECT id, V v FROM T x WHERE v > K ORDER BY v + 0, 1 LIMIT 4 OFFSET 1
SELECT DISTINCT V FROM T x
SELECT DISTINCT(cost) FROM T x LIMIT 3
SELECT DISTINCT cost FROM T x ORDER BY 1 DESC
SELECT DISTINCT cost, id > 5 FROM passed x ORDER BY id DESC LIMIT 4
SELECT DISTINCT cost, max(id) FROM T x
SELECT DISTINCT cost, round(avg(id) OVER (PARTITION BY cost)) FROM T x ORDER BY 2, 1
SELECT (SELECT DISTINCT cost FROM T x)
SELECT group_concat(cost) FROM (SELECT DISTINCT cost FROM T x)
SELECT count(DISTINCT V), group_concat(DISTINCT cost), total(V), min(V), max(C) FROM T x
SELECT id % 2, json_group_array(DISTINCT cost) FILTER (WHERE id > 1) FROM T x GROUP BY 1
SELECT V AS v, count(*) FROM T x GROUP BY v HAVING count(*) > 1 OR v > K
SELECT id, rank() OVER w, lag(C) OVER (ORDER BY id) FROM T x WINDOW w AS (ORDER BY V) ORDER BY 1
SELECT cost FROM T x J SELECT K
SELECT K J SELECT cost FROM T x
SELECT cost FROM T x J SELECT V FROM T x
~SELECT cost FROM jobs x WHERE P J SELECT DISTINCT cost FROM jobs J VALUES (K)
SELECT id % 2, cost AS price FROM T x J SELECT id % 2, cost FROM T x ORDER BY price DESC, 1 LIMIT 7
~SELECT * FROM T x S T y USING (cost)
~SELECT cost, y.id FROM T x S (SELECT cost, id FROM T) y USING (cost) WHERE cost > K
~SELECT * FROM (SELECT cost FROM T) NATURAL S T y
~SELECT x.id, y.* FROM T x S (T y JOIN plain z ON z.id = y.id) ON x.cost < y.cost
WITH b AS (SELECT * FROM a), a(id, cost) AS (Q) SELECT cost FROM b x WHERE P
WITH c(cost) AS (SELECT cost FROM T) SELECT id FROM plain WHERE cost IN c
WITH r(n, c) AS (SELECT 1, cost FROM T UNION SELECT 2, c FROM r WHERE c > K) SELECT * FROM r
WITH r(n, c) AS (SELECT id, cost FROM T UNION ALL SELECT n + 20, c FROM r WHERE n < 9 ORDER BY 2, 1) SELECT * FROM r
SELECT x.rowid, e.value FROM jobs x, json_each(json_array(V)) e WHERE P
""".strip().split("\n")
# Each also has NEW, a row of jobs.
STEPS = """
INSERT INTO log SELECT DISTINCT cost, max(id) FROM T x
INSERT INTO log SELECT DISTINCT V, NEW.cost FROM T x WHERE P
INSERT INTO log SELECT id, cost FROM T x WHERE cost = NEW.cost OR OLD.cost < V
INSERT INTO log SELECT 0, cost FROM T x J SELECT 0, V FROM T x
INSERT INTO log VALUES (NEW.cost, NEW.cost > K), (OLD.cost / 2, (SELECT count(*) FROM T x WHERE P))
INSERT INTO sums SELECT id, V FROM T x WHERE P ON CONFLICT(id) DO UPDATE SET cost = excluded.cost WHERE cost > K
REPLACE INTO sums(cost, id) VALUES (K, 1), (NEW.cost, 2)
UPDATE sums SET cost = coalesce(NEW.cost, K) WHERE cost < K
UPDATE sums SET (id, cost) = (SELECT sums.id, V FROM jobs x WHERE x.id = 2) WHERE id = 3
UPDATE sums SET cost = y.c FROM (SELECT id AS n, cost AS c FROM jobs) y WHERE y.n = sums.id AND y.c > sums.cost
DELETE FROM sums WHERE cost = NEW.cost AND id > 4
""".strip().split("\n")


def expand(form: str, depth: int = 0) -> str:
    def word(found: re.Match[str]) -> str:
        choices = FORMS[found[0]].split(" | ")
        return expand(draw.choice(choices if depth < 3 else choices[:1]), depth + 1)

    return re.sub(r"\b[VPCTQJSK]\b", word, form)


def rows_of(table: str) -> str:
    values = draw.sample(VALUES, len(VALUES))
    return f"INSERT INTO {table} VALUES " + ", ".join(
        f"({n}, {v})" for n, v in enumerate(values, 1)
    )


def quoted(table: str, width: int) -> str:
    names = [f"c{n}" for n in range(width)]
    values = ", ".join(f"quote({name})" for name in names)
    return f"WITH t({', '.join(names)}) AS (SELECT * FROM {table}) SELECT {values} FROM t"


types = {"jobs": RETYPES[SEED % len(RETYPES)], "parts": draw.choice(RETYPES)}
types["sums"] = draw.choice(RETYPES)
first = f"CREATE TABLE plain(id INTEGER PRIMARY KEY, cost {draw.choice(['TEXT', 'INT', ''])});"
first += "CREATE TABLE log(a, b);"
second = "CREATE VIEW passed AS SELECT * FROM jobs WHERE id > 1;"
for table, (old, new) in types.items():
    first += f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, cost {old});"
    second += f"ALTER TABLE {table} ALTER COLUMN cost TO cost {new};"
views = [expand(form) for form in VIEWS * 6]
second += "".join(f"CREATE VIEW v{n} AS {sql.lstrip('~')};" for n, sql in enumerate(views))
steps = [expand(form) for form in STEPS * 3]
for n, sql in enumerate(steps):
    second += f"""CREATE TRIGGER t{n} AFTER UPDATE ON jobs
        WHEN (SELECT max(a) FROM log WHERE b = 'step') = {n} AND NEW.id < 4 BEGIN {sql}; END;"""

with workspace(first) as w:
    w.write(*(rows_of(table) for table in ["plain", *types]))
    w.publish(second)
    w.upgrade()
    wrong = []
    with closing(sqlite3.connect(w.export())) as file:

        def compare(table: str, sql: str) -> bool:
            try:
                width = len(file.execute(f"SELECT * FROM {table}").description)
                got = [list(row) for row in file.execute(quoted(table, width))]
                home = w.rows(quoted(table, width), 2)
            except (sqlite3.Error, Failure) as error:
                wrong.append(f"{sql}: {error}")
                return False
            # Which of two equal rows a compound keeps depends on the version of SQLite.
            if re.search("UNION|INTERSECT|EXCEPT", sql):
                got, home = ([[it.lower() for it in row] for row in rows] for rows in (got, home))
            if sorted(got) != sorted(home) or (got != home and not sql.startswith("~")):
                wrong.append(f"{sql}\n  home   {home}\n  export {got}")
                return False
            return True

        for n, sql in enumerate(views):
            compare(f"v{n}", sql)
        for n, sql in enumerate(steps):
            mark = f"INSERT INTO log VALUES ({n}, 'step')"
            for write in ("DELETE FROM log", mark, "UPDATE jobs SET id = id"):
                w.write(write, version=2)
                file.execute(write)
            if not (compare("log", sql) & compare("sums", sql)):
                break
    finish(not wrong, "\n".join([f"with {types}", *wrong]))
