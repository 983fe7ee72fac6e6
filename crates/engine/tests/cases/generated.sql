-- Generated columns before, between and after the stored ones.
CREATE TABLE box(half AS (side / 2), id INTEGER PRIMARY KEY, area REAL AS (side * side) STORED, label AS ('#' || id), side INT);
INSERT INTO box(id, side) VALUES (1, 4), (2, 5);
UPDATE box SET side = side + 1;
UPDATE box SET id = 3 WHERE id = 1;
DELETE FROM box WHERE id = 2;
CREATE TABLE pair(loud AS (upper(a)), a TEXT, both AS (a || b) STORED, b TEXT, v, PRIMARY KEY (b, a)) WITHOUT ROWID;
INSERT INTO pair VALUES ('x', 'y', 1), ('p', 'q', 2);
UPDATE pair SET v = 3 WHERE a = 'x';
UPDATE pair SET b = 'r' WHERE a = 'p';
DELETE FROM pair WHERE v = 3;
ALTER TABLE box ADD COLUMN volume AS (area * side);
INSERT INTO box(side) VALUES (2) RETURNING *;
SELECT * FROM pair;
