CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES (printf('%.40c b', 'a'));
UPDATE f_data SET block = unhex(replace(hex(block), '010162', '010161')) WHERE id > 10;
INSERT INTO f VALUES ('z');
INSERT INTO f(f, rank) VALUES ('pgsz', 32);
INSERT INTO f(f) VALUES ('optimize');
-- error: fts5: corruption in table "f"
