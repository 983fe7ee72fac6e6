CREATE VIRTUAL TABLE f USING fts4(a);
CREATE VIEW words AS WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000) SELECT group_concat(i) FROM n;
INSERT INTO f SELECT * FROM words;
INSERT INTO f SELECT * FROM words;
INSERT INTO f_segments VALUES (100, x'0164');
UPDATE f_segdir SET root = x'0164' WHERE idx = 0;
INSERT INTO f(f) VALUES ('merge=1,2');
-- error: database disk image is malformed
