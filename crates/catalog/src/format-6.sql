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
    PRIMARY KEY (source, copy)
) STRICT, WITHOUT ROWID;

-- Until now only the audit trail knew of forks, and by names alone. Any database that had the name may be the source.
INSERT OR IGNORE INTO forks
SELECT source.id, made.id FROM audit
JOIN databases made ON made.name = audit.copy AND made.id = coalesce(audit.entry->>'$.details.id', made.id)
JOIN databases source ON source.name = audit.db AND source.id < made.id
WHERE audit.action = 'fork';

-- The last generation that a copy of the database has claimed for libSQL's sync clients.
CREATE TABLE sync_generations (
    db INTEGER PRIMARY KEY,
    last INTEGER NOT NULL
) STRICT;
