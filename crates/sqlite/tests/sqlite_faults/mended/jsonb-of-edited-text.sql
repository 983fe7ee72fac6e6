CREATE TABLE t(j);
CREATE INDEX packed ON t(jsonb(j));
INSERT INTO t VALUES (json_set('{}', '$.a', printf('%.200c"', 'a')));
PRAGMA integrity_check;
-- ok
