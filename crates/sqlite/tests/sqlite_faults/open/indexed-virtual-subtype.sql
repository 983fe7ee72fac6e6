CREATE TABLE t(a, b AS (json_array(a)) UNIQUE);
INSERT INTO t VALUES (json('[1]'));
PRAGMA integrity_check;
-- ok
