//! An app's schema versions: making them from migrations, upgrading a database through them, and
//! showing one database to each live version under that version's own names.
//!
//! [`publish`] makes a version. [`App`] holds them all and hands out a [`Lens`] for each client.
//! [`upgrade`] and a lens work on whatever connection they are given, and nothing here does I/O.

mod additions;
mod app;
mod aside;
mod copies;
mod counter_names;
mod departures;
mod describe;
mod earlier;
mod effects;
mod flaws;
pub mod following;
mod formulas;
mod keys;
mod later_releases;
mod lens;
mod links;
mod lone_lock;
mod moves;
mod names;
mod own;
mod passing;
mod plan;
mod plan_sharing;
mod publish;
mod report;
mod retypes;
mod retyping;
mod rollout;
mod seeing;
mod series;
mod settings;
pub mod sql;
mod storage;
mod sync_rules;
mod text;
mod time_units;
mod upgrade;
mod virtual_table;
mod withdrawals;
mod without;

pub use additions::Addition;
pub use app::App;
pub use aside::PutAside;
pub use counter_names::counter_names;
pub use describe::{COUNTERS, OwnSchema, from_sqlite, making_counters, sequence_table, to_sqlite};
pub use effects::{Access, Effects, Flow, GivenRowids, Lineage, Stakes, Tables, Touch, rehearse};
pub use keys::{DroppedKey, Fate, Fates, KEEPS_INDEXES_UP, LooseKey, SuspectIndexes, SuspectTotal};
pub use later_releases::LaterReleases;
pub use lens::{Captured, CapturedColumn, Lens};
pub use moves::Move;
pub use names::HIDDEN;
pub use own::own_views_for;
pub use plan::published_under;
pub use publish::{
    Compiled, Migration, Mistake, Sample, SuspectRelease, check_may_be_staged, compile, publish,
    same_text, withdraw,
};
pub use report::{Outlook, outlooks};
pub use retyping::{generating_clauses, hidden_columns, retyped_columns, retyped_columns_in};
pub use rollout::not_rolled_out;
pub use sync_rules::{OwnerStep, SyncRule, SyncRules, sync_rules};
pub use tidewater_sqlite::giving_stored;
pub use time_units::{TimeUnit, time_units};
pub use upgrade::{
    FOR_OLDER_VERSIONS, Failure, Inputs, Large, Lender, Part, Partings, Recorder, Repeatable,
    Route, Shortcut, WrittenRows, has_heirs, index_doubts, is_sound_by_itself, may_have_lost_words,
    net_changes, segments_of, upgrade, upgrade_large, with_suspect_indexes,
};
pub use withdrawals::was_withdrawn;
