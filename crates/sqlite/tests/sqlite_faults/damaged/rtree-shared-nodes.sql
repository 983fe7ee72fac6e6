CREATE VIRTUAL TABLE r USING rtree(id, low, high);
WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 39)
REPLACE INTO r_node
SELECT i, unhex(printf('00260002%016x%016x%016x', i + 1, 0, i + 1) || substr(hex(data), 57)) FROM n, r_node;
SELECT rtreecheck('r') <> 'ok';
-- 1
