CREATE TABLE a(x TEXT); CREATE TABLE b(x INT);
INSERT INTO b VALUES (1);
SELECT x='1', x IN ('1','2','3'), x IN (1,2,3), x IN (SELECT '1') FROM a FULL JOIN b USING (x);
SELECT x='1', x IN ('1','2','3'), x IN (1,2,3), typeof(x) FROM (SELECT x FROM a FULL JOIN b USING (x) LIMIT 5);
-- 1|1|1|1
-- 1|1|1|integer
