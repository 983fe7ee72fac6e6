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

-- Each reseed that replaced the lake's copy of the catalog, by its record's time, once that copy has
-- been merged into this one.
CREATE TABLE merges (reseeded_at INTEGER PRIMARY KEY) STRICT;
