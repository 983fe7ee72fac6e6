CREATE VIRTUAL TABLE f USING fts5(a);
CREATE VIRTUAL TABLE ids USING fts5(id);
INSERT INTO f VALUES ('ash birch'), ('ash cedar');
INSERT INTO ids VALUES (2);
SELECT highlight(id, 0, '[', ']') FROM ids WHERE (SELECT a FROM f('ash') ORDER BY rank LIMIT 1 OFFSET 9) IS NOT id;
-- error: no such cursor: 0
