CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES ('ash birch'), ('birch cedar'), ('elm');
SELECT highlight(f, 0, '[', ']') FROM f WHERE f IN ('ash', 'birch', NULL) ORDER BY rank;
SELECT count(*) FROM f WHERE f = 'ash' OR f = 'birch';
SELECT rowid FROM f('cedar') WHERE f IN (SELECT 'ash' UNION SELECT 'birch');
SELECT count(*) FROM f WHERE f IN (SELECT NULL);
SELECT count(*) FROM f WHERE f IN (SELECT 1 WHERE 0);
SELECT count(*) FROM f WHERE f IN ('ash', '""');
SELECT count(*) FROM f WHERE f IN ('ash', 'b (');
-- [ash] [birch]
-- [birch] cedar
-- 2
-- 2
-- 0
-- 0
-- 1
-- error: fts5: syntax error near ""
