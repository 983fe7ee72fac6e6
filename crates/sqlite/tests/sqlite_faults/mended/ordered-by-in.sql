CREATE TABLE t(a TEXT, b);
CREATE INDEX i ON t(a COLLATE NOCASE, b);
INSERT INTO t VALUES ('ash', 1), ('Ash', 2), ('ASH', 3);
SELECT min(a) FROM t WHERE a COLLATE NOCASE IN ('ash', 'birch');
SELECT a FROM t WHERE a COLLATE NOCASE IN ('ash', 'birch') ORDER BY a, b LIMIT 1;
-- ASH
-- ASH
