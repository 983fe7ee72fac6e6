-- What a write-off must know of an edge's lease. One with no row has the default length, and is not silent.
CREATE TABLE leases (
    node INTEGER PRIMARY KEY,
    -- The length in the edge's configuration.
    millis INTEGER,
    -- The catalog has granted it nothing since then. A grant first clears this.
    silent_since INTEGER
) STRICT;

-- By the catalog's clock, when the last lease of a group that is written off has run out.
ALTER TABLE groups ADD COLUMN leases_end INTEGER;
-- The same by the own clock of the lake node that waits for it.
ALTER TABLE groups ADD COLUMN leases_end_at_lake INTEGER;

-- Each reseed that replaced the lake's copy of the catalog, by its record's time, once that copy has
-- been merged into this one.
CREATE TABLE merges (reseeded_at INTEGER PRIMARY KEY) STRICT;

-- The ranges of ids whose databases an earlier version of Tidewater has written, and that have not
-- been compared with the lake since.
CREATE TABLE unverified (first INTEGER PRIMARY KEY, last INTEGER NOT NULL) STRICT;

INSERT INTO unverified SELECT 2, max(id) FROM databases HAVING max(id) > 1;

-- When this version took over databases from an earlier one.
CREATE TABLE updates (at INTEGER PRIMARY KEY) STRICT;

INSERT INTO updates SELECT CAST(unixepoch('subsec') * 1000000 AS INTEGER) FROM unverified;

-- One row. `decided` rises first when an update is finalized, and `in_force` once all else has.
CREATE TABLE cluster_version (decided INTEGER NOT NULL, in_force INTEGER NOT NULL) STRICT;

INSERT INTO cluster_version VALUES (1, 1);

-- How often the rollouts of an app's versions have been changed.
ALTER TABLE apps ADD COLUMN rollout_changes INTEGER NOT NULL DEFAULT 0;
