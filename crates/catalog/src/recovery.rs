//! How each of the catalog's tables comes through a recovery.
//!
//! A write-off keeps the catalog. A reseed has two, the edges' and the lake's, whether one side was put
//! back or a backup is joined. It keeps one of them whole, and these rules say what becomes of the other's rows.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// These columns of its rows are added. `ending` ends that `INSERT`, whose row is the JSON array `value`.
    Added { columns: &'static str, ending: &'static str },
    /// The reseed reads it, and merges it with code of its own.
    Merged,
    /// The kept catalog learns the same from the nodes, their files, the groups or the lake.
    Relearnt,
    /// The rows are about the replaced catalog itself, or about work that ended with it.
    Dropped,
}

const fn union(columns: &'static str) -> Rule {
    Rule::Added { columns, ending: "WHERE true ON CONFLICT DO NOTHING" }
}

const fn later_choice(columns: &'static str) -> Rule {
    let ending = "WHERE true ON CONFLICT DO UPDATE
        SET is_allowed = excluded.is_allowed, chosen_at = excluded.chosen_at
        WHERE chosen_at < excluded.chosen_at";
    Rule::Added { columns, ending }
}

pub const RULES: &[(&str, Rule)] = &[
    ("apps", Rule::Relearnt),
    ("audit", Rule::Merged),
    ("cluster_version", Rule::Dropped),
    // Deleted ones and revocations. Live ones are relearnt.
    ("databases", Rule::Merged),
    ("erasures", Rule::Relearnt),
    ("floors_due", Rule::Relearnt),
    ("forks", union("source, copy")),
    ("formats", Rule::Dropped),
    // Those of finished write-offs, by which their losses are found. The others are relearnt.
    (
        "groups",
        Rule::Added {
            columns: "id, region, members, state, written_off",
            ending: "WHERE value->>3 = 'retired' AND value->>4 NOTNULL
                ON CONFLICT DO UPDATE SET written_off = excluded.written_off
                WHERE state = 'retired' AND written_off ISNULL",
        },
    ),
    ("jurisdictions", Rule::Relearnt),
    (
        "last_lsns",
        Rule::Added {
            columns: "db, lsn",
            ending: "WHERE true ON CONFLICT DO UPDATE SET lsn = max(lsn, excluded.lsn)",
        },
    ),
    ("leases", Rule::Relearnt),
    // A write-off that is unfinished, in either catalog, decides again what becomes of each database.
    (
        "losses",
        Rule::Added {
            columns: "written_off, db, fate, lost_after, target",
            ending: "WHERE value->>2 != 'recovering' AND NOT EXISTS (
                SELECT 1 FROM groups WHERE written_off = value->>0 AND state != 'retired')
                ON CONFLICT DO NOTHING",
        },
    ),
    ("marks", Rule::Relearnt),
    ("merges", Rule::Dropped),
    ("moves", Rule::Dropped),
    ("nodes", Rule::Relearnt),
    ("python_choices", later_choice("app, is_allowed, chosen_at")),
    ("python_databases", later_choice("db, is_allowed, chosen_at")),
    // An app that the kept catalog has, and that has no row there, has refused the client.
    (
        "python_libsql",
        Rule::Added {
            columns: "app, used_at",
            ending: "WHERE value->>0 NOT IN (SELECT id FROM apps) ON CONFLICT DO NOTHING",
        },
    ),
    ("python_older", union("last_db")),
    ("regions", Rule::Relearnt),
    ("sync_files", union("file, db")),
    (
        "sync_generations",
        Rule::Added {
            columns: "db, last",
            ending: "WHERE true ON CONFLICT DO UPDATE SET last = max(last, excluded.last)",
        },
    ),
    (
        "unverified",
        Rule::Added {
            columns: "first, last",
            ending: "WHERE NOT EXISTS (
                SELECT 1 FROM unverified WHERE first <= value->>1 AND last >= value->>0)",
        },
    ),
    ("updates", Rule::Merged),
    ("upgraded_rows", union("app, version, home, changed")),
    ("version_files", union("app, version, file")),
    // Their rollouts. The versions themselves are relearnt.
    ("versions", Rule::Merged),
];

pub fn rule_of(table: &str) -> Option<Rule> {
    RULES.iter().find(|(name, _)| *name == table).map(|(_, rule)| *rule)
}
