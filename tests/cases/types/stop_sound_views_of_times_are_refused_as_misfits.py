"""Views over sound rows, which 0.5.0 answered, are now refused as misfits that no row can mend.

DT2 refuses only a value that doesn't fit, and every stored value fits here. (1) A UNION of two columns with different units
can't even be selected: "whose unit is not known. Publish a migration", though both are stated. (2) A DATE with a fallback
of datetime(...) is taken for a date, so max, ORDER BY and filters are refused. (3) coalesce(time, 'never') can't be grouped
or sorted, or even filtered by <> 'never'.

With --control the views' arms are of one kind.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

SCHEMA = f"""
CREATE TABLE jobs(id INTEGER PRIMARY KEY, due DATE, made DATETIME, seen DATETIME, began INTEGER);
CREATE TABLE calls(id INTEGER PRIMARY KEY, began INTEGER);
PRAGMA time_unit = 'jobs.began seconds';
PRAGMA time_unit = 'calls.began {"seconds" if IS_CONTROL else "milliseconds"}';
CREATE VIEW activity AS SELECT id, began FROM jobs UNION ALL SELECT id, began FROM calls;
CREATE VIEW deadlines AS SELECT id, coalesce(due, {"date" if IS_CONTROL else "datetime"}(made, '+7 days')) AS at FROM jobs;
CREATE VIEW visits AS SELECT id, coalesce(seen, {"made" if IS_CONTROL else "'never'"}) AS at FROM jobs;
"""
QUERIES = [
    "SELECT * FROM activity",
    "SELECT id FROM deadlines ORDER BY at",
    "SELECT at, count(*) FROM visits GROUP BY at",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows(
        "acme",
        """INSERT INTO jobs VALUES (1, '2027-02-01', '2027-01-05 09:00:00', '2027-01-06 09:00:00', 1799157780),
        (2, NULL, '2027-01-05 09:00:00', NULL, 1799157780)""",
    )
    c.rows("acme", f"INSERT INTO calls VALUES (1, {1799157780 * (1 if IS_CONTROL else 1000)})")
    faults = [
        f"{sql}: {got}"
        for sql in QUERIES
        if isinstance(got := lake_or_refusal(c, "field", sql), str)
    ]
    print("\n".join(faults))
    finish(not faults, f"{len(faults)} of {len(QUERIES)} queries were refused")
