CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES ('ash birch');
SELECT count(*) FROM f WHERE f IN ('ash', 'birch');
-- 1
