-- Since cluster version 5

-- An operator's last word on whether each app takes Python's libsql. `python_libsql` follows it.
CREATE TABLE python_choices (
    app INTEGER PRIMARY KEY,
    is_allowed INTEGER NOT NULL,
    chosen_at INTEGER NOT NULL
) STRICT;
