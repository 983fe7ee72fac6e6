-- Storage classes and exact bytes, through every affinity.
CREATE TABLE cell(i INTEGER, r REAL, t TEXT, n NUMERIC, b BLOB);
INSERT INTO cell VALUES (7, 7, 7, 7, 7), ('07', '07', '07', '07', '07'), (7.0, 7.0, 7.0, 7.0, 7.0);
INSERT INTO cell VALUES (x'00', 9007199254740993, CAST(x'c3280061' AS TEXT), 1e999, -0.0);
INSERT INTO cell VALUES (9223372036854775807, -1e999, '', x'', zeroblob(3000));
UPDATE cell SET r = 4, t = 5, i = '6', n = '1.50';
UPDATE cell SET b = zeroblob(5) WHERE rowid = 1;
CREATE TABLE exact(v ANY, r REAL, whole INT) STRICT;
INSERT INTO exact VALUES ('007', 1, '12'), (2.0, 2, 3.0);
INSERT INTO exact VALUES (1, 'text', 1);
UPDATE exact SET r = 10;
INSERT INTO cell(t) VALUES (printf('%.*c', 200000, 'x'));
SELECT length(t), typeof(r) FROM cell;
