-- Since cluster version 4

-- The highest LSN that a deleted database may have had. The next one of its name skips past that.
CREATE TABLE last_lsns (db INTEGER PRIMARY KEY, lsn INTEGER NOT NULL) STRICT;

-- The databases under reused names whose homes may not have their floors.
CREATE TABLE floors_due (db INTEGER PRIMARY KEY) STRICT;

INSERT INTO floors_due SELECT id FROM databases WHERE state != 'deleted'
    AND name IN (SELECT name FROM databases WHERE state = 'deleted' AND NOT hidden);

-- The apps that take Python's libsql, and when it last used each, to within an hour.
CREATE TABLE python_libsql (app INTEGER PRIMARY KEY, used_at INTEGER) STRICT;

INSERT INTO python_libsql (app) SELECT id FROM apps;
