CREATE VIRTUAL TABLE f USING fts4(a);
INSERT INTO f VALUES ('ash');
INSERT INTO f VALUES ('birch');
UPDATE f_segdir SET level = 1023;
INSERT INTO f(f) VALUES ('merge=10,2');
-- error: database disk image is malformed
