CREATE TABLE t(a, b AS (json_array(a)) UNIQUE, c AS (a), d AS (b || '') UNIQUE);
CREATE INDEX i ON t(json_array(c));
CREATE INDEX p ON t(a) WHERE b = '[[1]]';
INSERT INTO t VALUES (json('[1]')), ('x');
UPDATE t SET a = json('[2]') WHERE a = 'x';
PRAGMA integrity_check;
-- ok
