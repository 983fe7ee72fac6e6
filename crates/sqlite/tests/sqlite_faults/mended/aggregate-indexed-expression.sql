CREATE TABLE t(g, a, n COLLATE NOCASE);
CREATE INDEX i ON t(g, CAST(a AS INT), lower(n), +n);
INSERT INTO t VALUES (1, '5', 'Ash');
SELECT max(CAST(a AS INT) = '5'), max(lower(n) COLLATE NOCASE = 'ASH'), max(+n = 'ASH') FROM t GROUP BY g;
SELECT max(CAST(a AS INT) = '5'), max(lower(n) COLLATE NOCASE = 'ASH'), max(+n = 'ASH') FROM t NOT INDEXED GROUP BY g;
-- 1|1|1
-- 1|1|1
