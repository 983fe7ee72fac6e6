CREATE TABLE t(g, a);
INSERT INTO t VALUES (1, 'x'), (1, 'y'), (2, 'z');
SELECT json_array(json_group_array(a), max(a), row_number() OVER (ORDER BY g), rank() OVER (ORDER BY g DESC))
FROM t GROUP BY g ORDER BY g;
SELECT * FROM (SELECT (SELECT json_array(json_group_array(t.a))), count(*) OVER () FROM t);
-- [["x","y"],"y",1,2]
-- [["z"],"z",2,1]
-- [["x","y","z"]]|1
