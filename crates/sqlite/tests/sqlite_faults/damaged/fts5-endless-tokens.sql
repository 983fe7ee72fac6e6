CREATE VIRTUAL TABLE f USING fts5(a, tokendata = 1);
INSERT INTO f(f, rank) VALUES ('pgsz', 32);
INSERT INTO f VALUES (replace(hex(zeroblob(40)), '0', 'a ') || 'b');
UPDATE f_data SET block = unhex(replace(hex(block), '023062', '023061')) WHERE id > 10;
SELECT count(*) FROM f('a');
-- error: fts5: corruption in table "f"
