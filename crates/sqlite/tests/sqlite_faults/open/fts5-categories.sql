CREATE VIRTUAL TABLE f USING fts5(a, tokenize = "unicode61 categories 'Ll'");
INSERT INTO f VALUES ('ash' || char(0x6728) || 'birch');
SELECT count(*) FROM f('ash');
-- 1
