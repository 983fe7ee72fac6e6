CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES ('ash');
SELECT a FROM f('ash', 'bm25(2.0)') ORDER BY rank;
SELECT a FROM f('ash', 'max(1)') ORDER BY rank;
-- ash
-- error: no such function: max
