CREATE VIRTUAL TABLE f USING fts5(a, b);
INSERT INTO f VALUES ('ash', 'ash');
UPDATE f_data SET block = x'0000000D04306173680104020104' WHERE id > 10;
SELECT count(*) FROM f('b: ash');
-- error: database disk image is malformed
