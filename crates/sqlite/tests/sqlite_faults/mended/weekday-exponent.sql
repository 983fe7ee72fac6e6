SELECT date('2024-05-15', 'weekday 10e-1');
SELECT date('2024-05-15', 'weekday -0'), date('2024-05-15', 'weekday -1');
-- 2024-05-20
-- 2024-05-12|2024-05-13
