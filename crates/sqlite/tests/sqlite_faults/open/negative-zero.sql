CREATE TABLE t(a INT);
INSERT INTO t VALUES (-0.0);
SELECT typeof(a) FROM t;
-- integer
