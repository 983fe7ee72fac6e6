CREATE VIRTUAL TABLE f USING fts5(a);
CREATE VIRTUAL TABLE r USING rtree(id, low, high);
INSERT INTO f VALUES ('ash'), (7), (x'61') RETURNING rowid, typeof(a);
INSERT INTO f(rowid, a) VALUES (9, 'elm') RETURNING rowid;
INSERT INTO r VALUES (4, 0, 1) RETURNING rowid, id;
-- 1|text
-- 2|integer
-- 3|blob
-- 9
-- 4|4
