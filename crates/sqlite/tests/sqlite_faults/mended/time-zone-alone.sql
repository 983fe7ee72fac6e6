SELECT datetime('23:00-05:00', 'start of day'), datetime('12:00+02:00', 'weekday 6');
-- 2000-01-02 00:00:00|2000-01-01 10:00:00
