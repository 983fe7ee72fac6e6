CREATE VIRTUAL TABLE f USING fts5(a);
CREATE VIRTUAL TABLE words USING fts5vocab(f, instance);
CREATE TABLE n(i);
INSERT INTO n VALUES (1), (2);
INSERT INTO f VALUES ('ash');
INSERT INTO f SELECT replace(hex(zeroblob(20)), '00', term || ' ') FROM n CROSS JOIN words;
SELECT count(*) FROM f('ash');
-- 23
