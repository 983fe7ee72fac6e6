CREATE VIRTUAL TABLE f USING fts5(a, content_rowid = c0);
INSERT INTO f VALUES ('ash');
SELECT rowid, * FROM f;
SELECT rowid, * FROM f('ash');
-- 1|ash
-- 1|ash
