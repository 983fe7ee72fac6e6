CREATE VIRTUAL TABLE f USING fts5(a);
INSERT INTO f VALUES ('ash');
CREATE VIRTUAL TABLE g USING fts4(a);
INSERT INTO g VALUES ('1 id');
CREATE VIEW v AS SELECT a AS v FROM g;
CREATE VIRTUAL TABLE words USING fts5vocab(v, row);
SELECT term FROM f CROSS JOIN words;
-- error: no such fts5 table: main.v
