"""Grafana's own queries list no tables or columns, as a library replaces their subquery by its text."""

# H5, E2. The last ones are what that library also replaced, and must still be answered.

from analysts_kit import Refused, conversation
from harness import cluster, finish

PATH = "string_to_array(current_setting('search_path'),',')"
ON_PATH = f"""quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower({PATH},1), array_upper({PATH},1)) as i, {PATH} s)"""
TABLES = "FROM information_schema.tables WHERE table_name = 'jobs'"
COLUMNS = f"""SELECT quote_ident(column_name) AS "column", data_type AS "type"
    FROM information_schema.columns WHERE column_name IN ('id', '_op') AND
    CASE WHEN array_length(parse_ident('{{0}}'),1) = 2
    THEN quote_ident(table_schema) = (parse_ident('{{0}}'))[1]
        AND quote_ident(table_name) = (parse_ident('{{0}}'))[2]
    ELSE quote_ident(table_name) = '{{0}}' AND {ON_PATH} END ORDER BY 1"""
ANSWERS: dict[str, object] = {
    f'SELECT quote_ident(table_name) AS "table" {TABLES} AND {ON_PATH}': [["jobs"]],
    f"""SELECT CASE WHEN {ON_PATH} THEN quote_ident(table_name)
        ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table" {TABLES}
        ORDER BY CASE WHEN {ON_PATH} THEN 0 ELSE 1 END, 1""": [["jobs"], ["history.jobs"]],
    COLUMNS.format("jobs"): [["id", "bigint"]],
    COLUMNS.format("history.jobs"): [["_op", "text"], ["id", "bigint"]],
    "SELECT current_setting('server_version_num')::int/100 > 0 as version": [["t"]],
    "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'": [],
    "SELECT array(SELECT 1), pol.polname FROM pg_catalog.pg_policy pol ORDER BY 2": [],
    "SELECT count(*) FROM pg_catalog.pg_policy": [["0"]],
    "SELECT count(*) FROM pg_statistic_ext": [["0"]],
    "SELECT count(*) FROM pg_publication": [["0"]],
    """SELECT t.typname FROM pg_catalog.pg_type t WHERE t.typname IN ('int8', '_int8') AND
       (t.typrelid = 0 OR (SELECT c.relkind = 'c' FROM pg_catalog.pg_class c WHERE c.oid = t.typrelid))
       AND NOT EXISTS (SELECT 1 FROM pg_catalog.pg_type el
           WHERE el.oid = t.typelem AND el.typarray = t.oid)""": [["int8"]],
    "BEGIN": [],
    "ABORT": [],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.lake("field", "SELECT count(*) FROM jobs")
    replies = conversation(c, "field", list(ANSWERS))
    wrong = [
        f"{sql}: {got}"
        for (sql, expected), got in zip(ANSWERS.items(), replies, strict=True)
        if isinstance(got, Refused) or got != expected
    ]
    finish(not wrong, "\n".join(wrong) or "each is answered truly")
