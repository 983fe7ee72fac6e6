"""DuckDB misreads a prepared `postgres_query` after a change of type, if it has also run that query unprepared.

H20. It does so in the same transaction, in a later one, and on another connection. A refusal passes, if a cast and a
new token each get the answer, as it says. A column with a declared type never changes, and so is never refused.
"""

from typing import Any

from connectors_kit import duckdb_with, need, new_tokens_url, settle
from harness import cluster, finish


def query(column: str) -> str:
    return f"FROM postgres_query('pg', 'SELECT {column} FROM jobs')"


def attach(url: str) -> Any:
    duck = duckdb_with("postgres_scanner")
    return duck.execute(f"ATTACH '{url}' AS pg (TYPE postgres, READ_ONLY)")


def check(duck: Any, sql: str) -> None:
    try:
        [(hours,)] = duck.execute(sql).fetchall()
        if hours != 1.5:
            wrong.append(f"DuckDB reads 1.5 as {hours}")
    except need("duckdb").Error as error:
        assert "cast the column, or use a new token" in str(error), error


with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(hours, price DECIMAL(6, 2))")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (10, 10)")
    settle(c, "field")
    url, wrong = new_tokens_url(c, "field"), list[str]()
    ducks = [attach(url) for _ in range(3)]
    for duck in ducks:
        duck.execute(f"PREPARE report AS {query('hours')}; PREPARE prices AS {query('price')}")
    c.rows("acme", "UPDATE jobs SET hours = 1.5, price = 1.5")
    settle(c, "field")
    in_one, in_turn, on_another = ducks
    # DESCRIBE asks for the query's types as running it does, and can't fail the transaction.
    in_one.execute(f"BEGIN; DESCRIBE {query('hours')}").fetchall()
    holder = on_another.cursor()
    holder.execute("BEGIN; FROM postgres_query('pg', 'SELECT 1')").fetchall()
    for duck in in_turn, on_another:
        check(duck, query("hours"))
    for duck in ducks:
        check(duck, "EXECUTE report")
    for duck, sql in [
        (in_turn, "EXECUTE prices"),
        (in_turn, query("hours::float8")),
        (attach(new_tokens_url(c, "field")), query("hours")),
    ]:
        assert duck.execute(sql).fetchall() == [(1.5,)], sql
    for duck in holder, *ducks:
        duck.close()
    finish(not wrong, "; ".join(wrong) or "no prepared query was misread")
