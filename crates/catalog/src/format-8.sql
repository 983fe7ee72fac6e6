-- Since cluster version 4

-- The highest LSN that a deleted database may have had. The next one of its name skips past that.
CREATE TABLE last_lsns (db INTEGER PRIMARY KEY, lsn INTEGER NOT NULL) STRICT;

-- The databases under reused names whose homes may not have their floors.
CREATE TABLE floors_due (db INTEGER PRIMARY KEY) STRICT;

INSERT INTO floors_due SELECT id FROM databases WHERE state != 'deleted'
    AND name IN (SELECT name FROM databases WHERE state = 'deleted' AND NOT hidden);
