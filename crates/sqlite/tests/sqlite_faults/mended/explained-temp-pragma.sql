EXPLAIN QUERY PLAN PRAGMA temp.locking_mode;
EXPLAIN QUERY PLAN PRAGMA temp.journal_size_limit;
SELECT 1;
-- 1
