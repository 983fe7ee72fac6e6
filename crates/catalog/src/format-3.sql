-- When the operator gave up on it. Groups that were given up on together have the same time.
ALTER TABLE groups ADD COLUMN written_off INTEGER;

-- What each write-off did with each database, so that a repeat of the call can say so again.
CREATE TABLE losses (
    written_off INTEGER NOT NULL,
    db INTEGER NOT NULL,
    fate TEXT NOT NULL CHECK (fate IN ('ended', 'recovering', 'recovered', 'resumed')),
    -- Writes after this time may be lost. Zero if the lake never had the database.
    lost_after INTEGER NOT NULL DEFAULT 0,
    -- Chosen before anything is sent, so that no repeat gives it a second home.
    target INTEGER,
    PRIMARY KEY (written_off, db)
) STRICT, WITHOUT ROWID;
