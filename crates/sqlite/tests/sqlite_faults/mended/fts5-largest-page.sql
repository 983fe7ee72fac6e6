CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f(f, rank) VALUES ('pgsz', 65536);
INSERT INTO f VALUES (replace(hex(zeroblob(140000)), '00', 'w '));
SELECT count(*) FROM f('"w w"');
INSERT INTO f(f) VALUES ('integrity-check');
-- 1
