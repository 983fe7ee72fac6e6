-- Since cluster version 3

-- How many rows a group's upgrades to each version had changed when it was emptied.
CREATE TABLE upgraded_rows (
    app INTEGER NOT NULL,
    version INTEGER NOT NULL,
    home INTEGER NOT NULL,
    changed INTEGER NOT NULL,
    PRIMARY KEY (app, version, home)
) STRICT, WITHOUT ROWID;

-- The file that a version was published from, if its publisher named one.
CREATE TABLE version_files (
    app INTEGER NOT NULL,
    version INTEGER NOT NULL,
    file TEXT NOT NULL,
    PRIMARY KEY (app, version)
) STRICT, WITHOUT ROWID;

-- The database that each file of Turso's sync clients has pushed to, even once that is erased.
CREATE TABLE sync_files (
    id INTEGER PRIMARY KEY,
    -- A digest of the client's random id.
    file INTEGER NOT NULL UNIQUE,
    db INTEGER NOT NULL
) STRICT;

CREATE INDEX sync_files_by_db ON sync_files (db);
