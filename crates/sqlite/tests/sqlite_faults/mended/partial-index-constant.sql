CREATE TABLE t(id INTEGER PRIMARY KEY, state INT, k INT, was INT);
CREATE UNIQUE INDEX open ON t(k) WHERE state = 1;
CREATE INDEX other ON t(state + 0);
CREATE TRIGGER noted AFTER UPDATE ON t BEGIN UPDATE t SET state = 2 WHERE id = new.id + 1; END;
INSERT INTO t VALUES (1, 1, 1, NULL), (2, 1, 2, NULL);
UPDATE t SET was = state WHERE state = 1 AND k > 0;
SELECT * FROM t;
PRAGMA integrity_check;
-- 1|1|1|1
-- 2|2|2|2
-- ok
