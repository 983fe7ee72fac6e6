//! A version's plan: how it is stored, and what its migration does to rows.
//!
//! DDL leaves no steps. A database goes straight from the storage that it has to the one that it
//! needs, and stops on the way only where rows change.

use crate::describe::Ids;
use crate::storage::Storage;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{Code, ColumnId, Result, TableId};

const MAGIC: &[u8] = b"TWSP";
/// Format 1 reads the same. Its keys have no stamps, so they are ordered by values as written.
const FORMAT: u8 = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    pub storage: Storage,
    pub ids: Ids,
    pub stages: Vec<Stage>,
}

/// A point in a migration at which rows change, and the schema at that point.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stage {
    pub line: u32,
    pub schema: Schema,
    pub storage: Storage,
    /// How the rows of a rebuilt table get from the last stage to this one.
    pub merge: Option<Merge>,
    pub statements: Vec<Statement>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Statement {
    pub line: u32,
    pub sql: String,
    pub foreign_keys: bool,
}

/// A table takes the rows that the migration copied into its replacement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    pub table: TableId,
    pub replacement: TableId,
    /// For each column of the replacement, the table's column that it becomes.
    pub columns: Vec<(ColumnId, ColumnId)>,
    /// The table's columns that were copied as they are, NULLs aside.
    pub unchanged: Vec<ColumnId>,
    /// Whether the copy kept each row's rowid.
    pub same_rowids: bool,
    /// Otherwise, unique columns by which a row can be found again, if there are any.
    pub same_key: Vec<ColumnId>,
}

impl Plan {
    pub fn encode(&self) -> Bytes {
        let body = postcard::to_stdvec(self).expect("writing to memory can't fail");
        let head = [FORMAT, u8::from(!self.stages.is_empty())];
        [MAGIC, &head, &lz4_flex::compress_prepend_size(&body)].concat().into()
    }

    pub fn of(version: &AppVersion) -> Result<Self> {
        let decode = || {
            let [1..=FORMAT, _, body @ ..] = version.plan.strip_prefix(MAGIC)? else { return None };
            postcard::from_bytes(&lz4_flex::decompress_size_prepended(body).ok()?).ok()
        };
        decode().ok_or_else(|| {
            Code::Unavailable.error(format!(
                "version {} of {} is in a format that this node doesn't know: run the newest \
                 Tidewater on it",
                version.version, version.app_name
            ))
        })
    }

    /// Whether the migration changes rows, read without decoding the plan.
    pub fn has_stages(version: &AppVersion) -> bool {
        version.plan.get(MAGIC.len() + 1) != Some(&0)
    }
}
