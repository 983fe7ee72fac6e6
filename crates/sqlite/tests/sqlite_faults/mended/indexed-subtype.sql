CREATE TABLE t(a);
CREATE INDEX quoted ON t(json_quote(a));
CREATE INDEX part ON t(a) WHERE json_array(a) = '["[1]"]';
INSERT INTO t VALUES (json('[1]'));
PRAGMA integrity_check;
SELECT count(*) FROM t WHERE json_quote(a) = '"[1]"';
DELETE FROM t WHERE rowid = 1;
-- ok
-- 1
