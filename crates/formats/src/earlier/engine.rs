//! The values of a database's side file, and batons.

use super::model::{Bytes, Position, Schema, Time};
use super::schema::Ids;
use super::{convert, take};
use crate::codec::encode;
use std::collections::BTreeMap;

frozen! {
    struct Own { followed: OwnSchema, pragmas: [i32; 2] }
    struct OwnSchema { schema: Schema, ids: Ids }

    struct Remembered {
        request: [u8; 16], results: Vec<Result<Output, SqlError>>, session: Session,
        position: Position,
        #[serde(skip_deserializing)] made: Option<Time>,
    }
    struct Session {
        transaction: Option<u128>, last_insert_rowid: i64, changes: u64, total_changes: u64,
        pragmas: Vec<(String, i64)>,
    }
    enum Output {
        Execute(Rows), Batch(Vec<Option<Result<Rows, SqlError>>>), Sequence, Describe(Description),
        Autocommit(bool),
    }
    struct Rows { columns: Columns, values: Bytes, affected: u64, last_insert_rowid: Option<i64> }
    struct Columns { count: u64, json: Bytes }
    struct Description {
        params: Vec<Option<String>>, columns: Columns, is_explain: bool, is_readonly: bool,
    }
    struct SqlError { code: String, message: String }

    struct Stream { db: Option<u64>, serial: u64, standing: Standing, stored: StoredSql }
    struct Standing { session: Session, lost: Option<Lost> }
    struct Lost { may_have_committed: bool, is_left: bool }
    struct StoredSql { texts: BTreeMap<i32, String>, bytes: u64 }
}

pub fn own(_: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<Own>(body)
}

/// Up to 0.2.0 no time follows the reply.
pub fn reply(_: u8, mut body: &[u8]) -> Option<Vec<u8>> {
    let mut reply: Remembered = take(&mut body)?;
    if !body.is_empty() {
        reply.made = Some(take(&mut body)?);
    }
    Some(encode(&reply))
}

pub fn baton(version: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<Stream>(body).filter(|_| version == 2)
}

/// The first format of a database's page 0. It has today's fields, but its writers, up to 0.3.0, could miss
/// a change of schema.
pub const UNCHECKED_FIRST_PAGE: u8 = 1;
