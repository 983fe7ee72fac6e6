"""A parameter with no type finds other rows in one form of comparison than in another."""

# H4, H5, V6. It is a number beside each value that is compared as a number, and text beside any
# other. psycopg sends a str with no type.

import operator
from collections.abc import Callable
from typing import Any

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
Value = int | float | str | None
SCHEMA = "CREATE TABLE t(id INTEGER PRIMARY KEY, n INT, s TEXT, m, d TEXT, zip INT, cost TEXT);"
RETYPE = "ALTER TABLE t ALTER COLUMN zip TO zip TEXT; ALTER TABLE t ALTER COLUMN cost TO cost INT;"
ROWS = """INSERT INTO t VALUES (1, 7, '7', 7, '{"v": "007"}', 7, '007'),
    (2, 1, '007', '007', '{"v": true}', 10, '1e1'), (3, 10, 'true', 7.5, '{"v": 7.5}', 1, '1'),
    (4, NULL, NULL, NULL, '{}', NULL, NULL)"""
# What each row's value is to a comparison.
OPERANDS: dict[str, list[Value]] = {
    "n": [7, 1, 10, None],
    "s": ["7", "007", "true", None],
    "m": [7, "007", 7.5, None],
    "json_extract(d, '$.v')": ["007", 1, 7.5, None],
    "zip": ["7", "10", "1", None],
    "coalesce(zip, '')": ["7", "10", "1", ""],
    "cost": [7, 10, 1, None],
    "(SELECT max(cost) FROM t u WHERE u.id = t.id)": [7, 10, 1, None],
    "coalesce(n, 'none')": [7, 1, 10, "none"],
}
NUMBERS = {"007": 7, "7.50": 7.5, "true": 1}
FORMS: dict[str, Callable[[Any, Any], bool]] = {
    "X = %(p)s": operator.eq,
    "%(p)s < X": operator.gt,
    "X NOT IN (%(p)s, 'other')": operator.ne,
    "%(p)s IN (id - 9, X)": operator.eq,
    "X = ANY(%(list)s)": operator.eq,
    "X BETWEEN %(p)s AND %(p)s": operator.eq,
    "CASE X WHEN %(p)s THEN true END": operator.eq,
    "nullif(X, %(p)s) IS NOT NULL": operator.ne,
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA + "CREATE TABLE odd(id INTEGER PRIMARY KEY, cost TEXT);")
    c.create("acme", "field")
    c.rows("acme", ROWS)
    c.rows("acme", "INSERT INTO odd VALUES (1, '007'), (2, 'n/a')")
    c.publish("field", 2, RETYPE + "ALTER TABLE odd ALTER COLUMN cost TO cost INT;")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for operand, values in OPERANDS.items():
            for text, number in NUMBERS.items():
                items = ", ".join(form.replace("X", operand) for form in FORMS)
                bound = {"p": text, "list": f"{{{text}}}"}
                try:
                    rows = db.execute(f"SELECT {items} FROM t ORDER BY id", bound).fetchall()
                except psycopg.Error as error:
                    wrong.append(f"{operand} with {text}: {error}")
                    continue
                for place, (form, holds) in enumerate(FORMS.items()):
                    expected = [
                        it is not None and holds(it, text if isinstance(it, str) else number)
                        for it in values
                    ]
                    if [bool(row[place]) for row in rows] != expected:
                        wrong.append(f"{form} for {operand} with {text}: expected {expected}")
        # An old value that doesn't convert is a misfit in each form.
        for form in FORMS:
            for operand in "cost", "(SELECT max(cost) FROM odd u WHERE u.id = odd.id)":
                sql = f"SELECT {form.replace('X', operand)} FROM odd"
                try:
                    db.execute(sql, {"p": "007", "list": "{007}"})
                    wrong.append(f"{sql} was answered")
                except psycopg.Error as error:
                    if "id = 2 in the database acme holds 'n/a'" not in str(error):
                        wrong.append(f"{sql}: {error}")
        for sql, ids in {
            "SELECT id FROM t WHERE %s IN (m, json_extract(d, '$.v'))": [1, 2],
            "SELECT id FROM t WHERE %s IN (SELECT m FROM t u WHERE u.id = t.id)": [1, 2],
            "SELECT id FROM t WHERE coalesce(m, %s::bigint) = 7": [1, 4],
        }.items():
            if [it for [it] in db.execute(f"{sql} ORDER BY 1", ["007"])] != ids:
                wrong.append(f"{sql}: expected {ids}")
        try:
            db.execute("SELECT id FROM t WHERE coalesce(m, %s) > 5", ["0"])
            wrong.append("a parameter that may be a number or text was not refused")
        except psycopg.errors.IndeterminateDatatype:
            pass
    finish(not wrong, "\n".join(wrong) or "each form finds its rows")
