CREATE TABLE t(a);
INSERT INTO t VALUES (1), (2);
SELECT 7 AS k, count(*), row_number() OVER () FROM t GROUP BY k;
SELECT a > 0, 1 AS k, count(*), row_number() OVER () FROM t GROUP BY 2;
-- 7|2|1
-- 1|1|2|1
