CREATE VIRTUAL TABLE f USING fts4(a);
INSERT INTO f VALUES ('ash birch'), ('ash birch cedar'), ('ash birch');
SELECT substr(hex(matchinfo(f, 'x')), 1, 24) FROM f WHERE f MATCH 'ash NEAR birch cedar';
-- 010000000300000003000000
