"""`factorial` divides as an integer, a format cuts a number in two, `[[:punct:]]` misses '€', and 24:00 in an array is NULL."""

# H5. The answers are PostgreSQL's. It answers those in REFUSED too, but they are out of reach here.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
ANSWERED = {
    "factorial(4) / 5 = 4.8": True,
    "factorial(20)::text": "2432902008176640000",
    "'€' ~ '[[:punct:]]' AND '_' ~ '[[:punct:]]' AND 'é 1' !~ '[[:punct:]]'": True,
    "to_date('680304', 'YYMMDD')::text": "2068-03-04",
    "to_date('2026-03', 'YYYY-')::text": "2026-01-01",
}
REFUSED = {
    "to_date('1968', 'YY')::text": "can't be read as",
    "to_date('01-02-20261', 'DD-MM-YYYY')::text": "can't be read as",
    "ARRAY[time '24:00']": "can't be sent",
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for item, expected in ANSWERED.items():
            got = db.execute(f"SELECT {item}").fetchone()[0]
            wrong += [f"{item}: {got}"] * (got != expected)
        for item, cause in REFUSED.items():
            try:
                wrong.append(f"{item}: {db.execute(f'SELECT {item}').fetchall()}")
            except psycopg.Error as error:
                wrong += [f"{item}: {error}"] * (cause not in str(error))
    finish(not wrong, "\n".join(wrong) or "each is right or refused")
