//! Every stored format. Each comment names the definition, by its path under `crates/`.

use crate::Format;
use crate::earlier::{edge, engine, lake, model, schema};

// Any node's folder.

/// `version`: `Binding` in `net/src/versions.rs`. Every build must read it, so its version never rises.
pub const BINDING: Format = Format::new(b"TWCV", 1);

// An edge's folder.

/// A segment of the shared log: `Record` in `replication/src/shared_log/format.rs`.
pub const LOG_SEGMENT: Format = Format::new(b"TIDELOG\n", 2);
/// An entry of a group's log: `Item` in `edge/src/entry.rs`.
pub const ENTRY: Format = Format::new(b"", 2);
/// `groups/GROUP/checkpoint`: `Checkpoint` in `edge/src/checkpoint/mod.rs`, its ledger and its packs.
pub const CHECKPOINT: Format = Format::new(b"TWCKPT\0", 3).after(edge::checkpoint);
/// The `Checkpoint` of a group's copy, while that is on its way.
pub const COPY: Format = Format::new(b"TWCOPY\0", 2);
/// A frame of `GENERATION/ledger/ID`: `Frame` in `edge/src/ledger/mod.rs`.
pub const LEDGER: Format = Format::new(b"TWLDGR\0", 2).after(edge::ledger);
/// One database's block of a spool file: numbered `Record`s, as in `model/src/record.rs`.
pub const SPOOL: Format = Format::new(b"TWSPOL\0", 2).after(edge::spool);

// Inside a database.

/// What clients have added to a database's schema: `Own` in `engine/src/shape.rs`.
pub const OWN: Format = Format::new(b"TWOW", 1).after_bare(engine::own);
/// The reply that an idempotency key keeps: `Remembered` in `engine/src/side.rs`.
pub const REPLY: Format = Format::new(b"TWRE", 1).after_bare(engine::reply);
/// A row of the catalog's `usage`: `Batch` in `model/src/usage.rs`.
pub const USAGE: Format = Format::new(b"TWUS", 1);

// With clients.

/// A baton, before it is signed: `Stream` in `hrana/src/baton.rs`.
pub const BATON: Format = Format::new(b"", 3).after(engine::baton);

// Apps' versions.

/// A row of the catalog's `versions`: `StoredVersion` in `model/src/versions/mod.rs`.
pub const VERSION: Format = Format::new(b"TWSV", 1);
/// Likewise, up to 0.3.1: `AppVersion` in `model/src/schema.rs`.
pub const DEFINITION: Format = Format::new(b"", 2).after(model::version);
/// A version's `plan`: `Plan` in `schema/src/plan.rs`.
pub const PLAN: Format = Format::new(b"TWSP", 5).after(schema::plan);

// The lake.

/// `head`, the only one of the lake's objects that changes: `Head` in `lake/src/manifest/head.rs`.
pub const HEAD: Format = Format::new(b"TWHD", 4).after(lake::head);
/// `stamps/PAGE`, or `stamps/PAGE-COUNT` if a jump in ids has cut it short: `Stamp`s, in that file too.
pub const STAMPS: Format = Format::new(b"TWST", 2).after(lake::stamps);
/// `erasures/PAGE`: `Erasure`s, as in `lake/src/manifest/erasures.rs`.
pub const ERASURES: Format = Format::new(b"TWER", 1);
/// `shards/N/ID.manifest`: `ShardManifest` in `lake/src/manifest/shard.rs`.
pub const SHARD: Format = Format::new(b"TWSM", 4).after(lake::shard);
/// Likewise, one lane's settled runs and bases: `LaneFiles`.
pub const ARCHIVE: Format = Format::new(b"TWAR", 3).after(lake::archive);
/// Likewise, the fresh files of a backlog: a list of `Mixed`.
pub const FRESH_PAGE: Format = Format::new(b"TWFP", 3).after(lake::fresh_page);
/// `shared/ID.manifest`: `Directory` in `lake/src/manifest/apps.rs`.
pub const DIRECTORY: Format = Format::new(b"TWAD", 2).after(lake::directory);
/// Likewise, `AppIndex`.
pub const APP_INDEX: Format = Format::new(b"TWAI", 2).after(lake::app_index);
/// `apps/APP/FIRST-LAST`: a list of `StoredVersion`, as in `model/src/versions/mod.rs`.
pub const VERSION_PACK: Format = Format::new(b"TWVP", 1);
/// `apps/APP/VERSION`, up to 0.3.1: `AppVersion` in `model/src/schema.rs`.
pub const APP_VERSION: Format = Format::new(b"TWAV", 2).after(model::version);
/// The receipt for a part, in a record or in `pins/N/KEY.DB-LSN`: `StoredPart` in `lake/src/parts.rs`.
pub const PART: Format = Format::new(b"TWUP", 3).after(lake::part);
/// A value in a row of the lake's log: `Event` in `model/src/record.rs`.
pub const LOGGED_EVENT: Format = Format::new(b"TWEV", 1).after_bare(model::event);
/// Likewise, `Schema` in `model/src/schema.rs`.
pub const LOGGED_SCHEMA: Format = Format::new(b"TWSC", 1).after_bare(model::schema);

// What Postgres clients were told. These change in place, and are never swept.

/// `postgres/APP/duckdb`: `Generations` in `analytics/src/postgres/duckdb/generations.rs`.
pub const DUCKDB_TYPES: Format = Format::new(b"TWPG", 2).after(lake::duckdb_types);
/// `postgres/APP/N`: `Catalogued` in `analytics/src/postgres/noted.rs`.
pub const CATALOGUED_TYPES: Format = Format::new(b"TWPC", 2).after(lake::catalogued_types);
/// `postgres/APP/N-results`: `Note` in `analytics/src/postgres/results.rs`. An earlier one has no
/// types, and counts as none.
pub const SEEN_TYPES: Format = Format::new(b"TWPR", 3);

// Iceberg publications. They are deleted after an hour, so no earlier format is read.

/// `iceberg/APP/SNAPSHOT-NONCE/files`: `Index` in `analytics/src/iceberg/publish.rs`.
pub const ICEBERG_INDEX: Format = Format::new(b"TWIN", 4);
/// Any other object of that folder: the bytes that clients get.
pub const ICEBERG_FILE: Format = Format::new(b"TWIF", 2);
/// `iceberg/APP/series/N`: `Series` in `analytics/src/iceberg/series.rs`.
pub const ICEBERG_SERIES: Format = Format::new(b"TWIS", 3);
