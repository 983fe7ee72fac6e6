-- Since cluster version 5

-- A database with no app takes Python's libsql if its id is at most this, as it is from before this step.
CREATE TABLE python_older (last_db INTEGER PRIMARY KEY) STRICT;

INSERT INTO python_older SELECT coalesce(max(id), 0) FROM databases;

-- An operator's last word on whether a database with no app takes that client.
CREATE TABLE python_databases (
    db INTEGER PRIMARY KEY,
    is_allowed INTEGER NOT NULL,
    chosen_at INTEGER NOT NULL
) STRICT;
