CREATE TABLE t(a INT, b INTEGER, c REAL) STRICT;
INSERT INTO t VALUES (-0.0, '-0.0', -0.0);
SELECT a, b, atan2(c, -1) < 0 FROM t;
-- 0|0|1
