//! The plans of apps' versions.

use super::model::{Generated, Schema, Value};
use super::{convert, take, take_if_any};
use crate::codec::encode;
use std::collections::BTreeMap;

frozen! {
    struct Plan {
        storage: Storage, ids: Ids, stages: Vec<Stage>, retypes: Retypes, secret: Option<[u8; 32]>,
    }
    pub struct Ids { last_table: u32, last_column: BTreeMap<u32, u32> }
    #[derive(Default)]
    struct Retypes { detours: BTreeMap<(u32, u32), Detour>, altered: Vec<(u32, u32)> }
    enum Detour { Text, Number }

    struct Stage {
        line: u32, schema: Schema, storage: Storage, checks_keys: bool, merge: Option<Merge>,
        awaited: Vec<(u32, String)>, steps: Vec<PlanStep>,
    }
    struct PlanStep { line: u32, action: Action }
    enum Action {
        Run { sql: String, settings: StatementSettings },
        Settle { sql: String },
        Protect { select: String, cause: String },
        CountOrphans { id: u32, parent: Option<String> },
        CompareOrphans { id: u32, parent: String },
        BeforeDrop { id: u32, table: String },
        Commit { id: u32 },
        Refuse { select: String, cause: String },
    }
    struct StatementSettings { foreign_keys: bool, defers: bool, is_counted: bool, ending: Ending }
    enum Ending { Open, Commit, Forgiven }
    struct Merge {
        table: u32, replacement: u32, columns: Vec<(u32, u32)>, unchanged: Vec<u32>,
        earlier: Option<Pairing>,
    }
    struct Pairing { same_rowids: bool, same_key: Vec<u32> }

    struct EarlierStage {
        line: u32, schema: Schema, storage: Storage, merge: Option<EarlierMerge>,
        statements: Vec<(u32, String, bool)>,
    }
    struct EarlierMerge {
        table: u32, replacement: u32, columns: Vec<(u32, u32)>, unchanged: Vec<u32>,
        pairing: Pairing,
    }

    struct Storage { tables: Vec<Table>, indexes: Vec<Index>, triggers: Vec<Trigger> }
    struct Table {
        id: u32, columns: Vec<Column>, constraints: Vec<Clause>, key: TreeKey,
        primary_key: Vec<u32>, strict: bool, as_declared: bool, counters: Vec<String>,
    }
    enum TreeKey { Rowid, RowidAlias(u32), WithoutRowid(Vec<u32>) }
    struct Column {
        id: u32, declared_type: String, retyped: bool, default: Option<String>,
        added_default: Value, first_default: bool, late: bool, generated: Option<Generated>,
        clauses: Vec<Clause>,
    }
    struct Clause { kind: ClauseKind, template: String }
    enum ClauseKind {
        PrimaryKey, Unique, NotNull, Check, ForeignKey, Collate, Generated, Default, Nothing,
    }
    struct Index { name: String, table: u32, unique: bool, template: String }
    struct Trigger { name: String, table: u32, template: String }
}

/// Formats 1 and 2 have stages of another kind, which only `tidewater-schema` can give today's meaning.
/// Format 3 has no secret, and leaves the retypes out if there are none.
pub fn plan(version: u8, mut body: &[u8]) -> Option<Vec<u8>> {
    if version < 3 {
        return convert::<(Storage, Ids, Vec<EarlierStage>)>(body);
    }
    let (storage, ids, stages) = take(&mut body)?;
    let (retypes, secret) = (take_if_any(&mut body)?, take_if_any(&mut body)?);
    Some(encode(&Plan { storage, ids, stages, retypes, secret }))
}
