CREATE TABLE t AS SELECT CAST(1 AS INT) AS a UNION ALL SELECT 2.0;
SELECT typeof(a) FROM t;
-- integer
-- integer
