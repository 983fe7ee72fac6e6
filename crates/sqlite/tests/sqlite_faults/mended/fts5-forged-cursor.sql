CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES ('1');
SELECT highlight(a, 0, '[', ']') FROM f('1');
-- error: no such cursor: 0
