CREATE TABLE t(k, l, p, q, a, UNIQUE (k, l), FOREIGN KEY (p, q) REFERENCES t(k, l));
CREATE INDEX i ON t(p, abs(a));
INSERT INTO t VALUES (1, 1, 1, 1, 1), (2, 2, 1, 1, 2);
UPDATE t SET k = 1, a = -1 WHERE k = 1 RETURNING a;
-- -1
