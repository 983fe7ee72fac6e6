-- How far each erasure has come. That a database is erased is kept with the revocations, and in the lake.
CREATE TABLE erasures (
    db INTEGER PRIMARY KEY,
    at INTEGER NOT NULL,
    -- When its bytes were seen to have left the bucket, and the edges.
    left_lake INTEGER,
    left_edges INTEGER,
    -- What keeps them on the edges, in words.
    waits_for TEXT
) STRICT;

CREATE INDEX erasures_unfinished ON erasures (at) WHERE left_lake ISNULL OR left_edges ISNULL;

-- What the nodes' files say. While those differ, a name has a row for each of its lists, and all of them bind.
CREATE TABLE jurisdictions (
    name TEXT NOT NULL,
    regions TEXT NOT NULL,
    PRIMARY KEY (name, regions)
) STRICT, WITHOUT ROWID;

-- Until the group is settled, every edge that may have a copy: its members, and those that have yet to leave.
ALTER TABLE groups ADD COLUMN holders TEXT;

CREATE INDEX databases_by_app ON databases (app, name) WHERE state != 'deleted';

CREATE TABLE forks (
    source INTEGER NOT NULL,
    copy INTEGER NOT NULL,
    -- The source's version, and the releases that its rows then went through, as JSON.
    path TEXT,
    PRIMARY KEY (source, copy)
) STRICT, WITHOUT ROWID;

CREATE INDEX forks_by_copy ON forks (copy);

-- Until now only the audit trail knew of forks, and by names alone. Any database that had the name may be the source.
INSERT OR IGNORE INTO forks (source, copy)
SELECT source.id, made.id FROM audit
JOIN databases made ON made.name = audit.copy AND made.id = coalesce(audit.entry->>'$.details.id', made.id)
JOIN databases source ON source.name = audit.db AND source.id < made.id
WHERE audit.action = 'fork';

-- The last generation that a copy of the database has claimed for libSQL's sync clients.
CREATE TABLE sync_generations (
    db INTEGER PRIMARY KEY,
    last INTEGER NOT NULL
) STRICT;

-- The database that each file of Turso's sync clients has pushed to, even once that is erased.
CREATE TABLE sync_files (
    id INTEGER PRIMARY KEY,
    -- A digest of the client's random id.
    file INTEGER NOT NULL UNIQUE,
    db INTEGER NOT NULL
) STRICT;

CREATE INDEX sync_files_by_db ON sync_files (db);

-- A copy of the caps that homes have logged, from which a database that is recovered gets its own again.
CREATE TABLE caps (
    db INTEGER PRIMARY KEY,
    max_bytes_at INTEGER NOT NULL DEFAULT 0,
    max_bytes INTEGER,
    suspended_at INTEGER NOT NULL DEFAULT 0,
    suspended INTEGER NOT NULL DEFAULT 0,
    -- Since when the home may have lacked them.
    unsent_since INTEGER
) STRICT;

CREATE INDEX caps_unsent ON caps (unsent_since) WHERE unsent_since NOTNULL;

-- Each row is deleted by the transaction that inserts it. Analysts read it from the lake's history.
CREATE TABLE usage (app_and_hour INTEGER PRIMARY KEY, batch BLOB NOT NULL) STRICT;
