CREATE TABLE t(a, v AS (json(a)));
CREATE INDEX i ON t(v);
INSERT INTO t VALUES ('[1]');
SELECT json_array(v) FROM t INDEXED BY i WHERE v > '';
SELECT max(v), json_group_array(v) FROM t INDEXED BY i WHERE v > '';
-- [[1]]
-- [1]|[[1]]
