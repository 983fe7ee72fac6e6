CREATE TABLE t AS SELECT CAST(1 AS INT) AS a, CAST(1 AS REAL) AS b UNION ALL SELECT 2.0, CAST(2 AS REAL);
SELECT typeof(a), typeof(b) FROM t;
-- integer|real
-- integer|real
