-- The time of a group's last write, left here while the lake was late in confirming it. A group
-- that doesn't have that write was put back from an older copy.
CREATE TABLE marks (
    id INTEGER PRIMARY KEY,
    mark INTEGER NOT NULL
) STRICT;

-- Whether more than one node has seen to the move, so that none of them can say that it failed.
ALTER TABLE moves ADD COLUMN shared INTEGER NOT NULL DEFAULT 0;
