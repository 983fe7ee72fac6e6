CREATE TABLE formats (format INTEGER PRIMARY KEY) STRICT;

CREATE TABLE regions (
    name TEXT PRIMARY KEY,
    state TEXT NOT NULL DEFAULT 'open' CHECK (state IN ('open', 'evacuating', 'evacuated')),
    -- The rest describe the latest evacuation. No targets means the nearest regions with room.
    targets TEXT NOT NULL DEFAULT '[]',
    started INTEGER NOT NULL DEFAULT 0,
    moved INTEGER NOT NULL DEFAULT 0,
    moved_bytes INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

CREATE TABLE nodes (
    id INTEGER PRIMARY KEY,
    config TEXT NOT NULL,
    -- Joined after the cluster was made, so other nodes' files may not list it.
    added INTEGER NOT NULL DEFAULT 0,
    state TEXT NOT NULL DEFAULT 'active' CHECK (state IN ('active', 'draining', 'dead'))
) STRICT;

CREATE TABLE groups (
    id INTEGER PRIMARY KEY,
    region TEXT NOT NULL,
    -- Who should be in it, leader first. The group's own log says who is.
    members TEXT NOT NULL,
    -- Whether it has been seen to have those members.
    settled INTEGER NOT NULL DEFAULT 1,
    -- Only ever moves rightwards. The catalog's own group has no region, and stays open.
    state TEXT NOT NULL CHECK (state IN ('founding', 'open', 'closed', 'retired'))
) STRICT;

CREATE TABLE apps (
    id INTEGER PRIMARY KEY,
    name TEXT NOT NULL UNIQUE,
    newest INTEGER NOT NULL DEFAULT 0,
    -- The newest version that every group is known to have.
    everywhere INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE versions (
    app INTEGER NOT NULL,
    version INTEGER NOT NULL,
    definition BLOB NOT NULL,
    PRIMARY KEY (app, version)
) STRICT;

CREATE TABLE databases (
    id INTEGER PRIMARY KEY,
    name TEXT NOT NULL,
    app INTEGER,
    first_home INTEGER NOT NULL,
    -- A hint, which only one with a higher epoch replaces.
    home INTEGER NOT NULL,
    epoch INTEGER NOT NULL DEFAULT 1,
    state TEXT NOT NULL
        CHECK (state IN ('creating', 'loading', 'revealing', 'live', 'deleting', 'deleted')),
    -- Holds its name, but can't be reached by it: an import or a fork that hasn't finished.
    hidden INTEGER NOT NULL DEFAULT 0,
    -- When it entered its state, or until when its loader has claimed it.
    since INTEGER NOT NULL,
    tokens_revoked_before INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE INDEX databases_by_name ON databases (name);

CREATE INDEX databases_by_home ON databases (home) WHERE state != 'deleted';

CREATE INDEX databases_unsettled ON databases (since) WHERE state NOT IN ('live', 'deleted');

-- Takes the catalog's own id. No valid name has a dot.
INSERT INTO databases (id, name, first_home, home, state, hidden, since)
VALUES (1, 'tidewater.catalog', 1, 1, 'live', 1, 0);

-- Moves that may be under way, so that their hints are put right if whoever began them dies.
CREATE TABLE moves (
    db INTEGER NOT NULL,
    epoch INTEGER NOT NULL,
    bytes INTEGER NOT NULL,
    source INTEGER NOT NULL,
    target INTEGER NOT NULL,
    since INTEGER NOT NULL,
    PRIMARY KEY (db, target)
) STRICT, WITHOUT ROWID;
