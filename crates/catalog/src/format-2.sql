-- Who did what. Each node hands its entries over in batches, and the oldest are removed.
CREATE TABLE audit (
    -- Sorts by time.
    id TEXT PRIMARY KEY,
    action TEXT NOT NULL,
    db TEXT,
    -- The database that a fork made.
    copy TEXT,
    entry TEXT NOT NULL
) STRICT;

CREATE INDEX audit_by_action ON audit (action, id);

CREATE INDEX audit_by_db ON audit (db, id) WHERE db IS NOT NULL;

CREATE INDEX audit_by_copy ON audit (copy, id) WHERE copy IS NOT NULL;
