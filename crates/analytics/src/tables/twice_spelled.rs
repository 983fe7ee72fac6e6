//! A key of times or numerics can spell one value in two ways, as `2027-01-05` and `2027-01-05T00:00:00Z`.
//! Those are two rows to a home, and one to a feed's consumer that reads the key in its declared type.
//! A replay by such a key is refused if one of its changes has a twin among the others or the live rows.

use super::{Source, stored};
use crate::errors::from_lake;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::cast::as_uint64_array;
use futures::TryStreamExt;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_lake::{Focus, Lake, Rows, Scan};
use tidewater_model::{Code, DbId, ShardId};

/// Of one shard's changes. They take about 32 MiB.
const MOST_KEYS: usize = 1 << 20;

/// `key` has the source of each of the key's columns, and `name` is that of one which converts its values.
pub async fn check_spellings(
    lake: &Lake,
    (scan, shards): (&Scan, u32),
    key: &[&Source],
    name: &str,
) -> Result<()> {
    let refusal = |code: Code, problem: &str| {
        from_lake(code.error(format!(
            "{problem}, so a consumer that tells rows apart by {name} could lose one: select \
             as_written({name}) too, and go by that, after reading the whole table again"
        )))
    };
    let twice = || refusal(Code::PastRetention, "two rows have spelled one key in different ways");
    let shreds = Vec::from_iter(key.iter().flat_map(|it| it.shreds()).copied());
    let defaults = scan.defaults.iter().filter(|it| shreds.contains(&it.shred)).cloned().collect();
    let envelope = vec![Envelope::DbId, Envelope::Writer, Envelope::Residual];
    let (scan, hasher) = (Scan { shreds, defaults, envelope, ..scan.clone() }, RandomState::new());
    for shard in ShardId::all(shards) {
        let (mut spellings, mut databases) = (HashMap::new(), BTreeSet::new());
        let mut changes = lake.scan(Scan { shard, ..scan.clone() });
        while let Some(batch) = changes.try_next().await.map_err(from_lake)? {
            for (db, typed, written) in keys_in(&batch, key, &hasher)? {
                databases.insert(db);
                if *spellings.entry(typed).or_insert(written) != written {
                    return Err(twice());
                }
            }
            if spellings.len() > MOST_KEYS {
                let problem = "there are too many changes to check how their keys are spelled";
                return Err(refusal(Code::PastRetention, problem));
            }
        }
        if databases.is_empty() {
            continue;
        }
        let focus = Focus {
            databases: Some(Arc::new(databases)),
            changes_until: None,
            ..scan.focus.clone()
        };
        let mut live = lake.scan(Scan { shard, rows: Rows::Live, focus, ..scan.clone() });
        while let Some(batch) = live.try_next().await.map_err(from_lake)? {
            let mut keys = keys_in(&batch, key, &hasher)?.into_iter();
            if keys
                .any(|(_, typed, written)| spellings.get(&typed).is_some_and(|it| *it != written))
            {
                return Err(twice());
            }
        }
    }
    Ok(())
}

/// For each row that has a whole key: its database, and hashes of the key in its types and as written.
fn keys_in(
    batch: &RecordBatch,
    key: &[&Source],
    hasher: &RandomState,
) -> Result<Vec<(DbId, u64, u64)>> {
    let databases = as_uint64_array(stored(batch, Envelope::DbId.name())?)?.values();
    let typed = key.iter().map(|it| it.read(batch)).collect::<Result<Vec<_>>>()?;
    let written = key.iter().map(|it| Source::Mixed(it.shreds().into()).read(batch));
    let rows_of = |columns: &[ArrayRef]| {
        let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
        RowConverter::new(fields.collect())?.convert_columns(columns)
    };
    let rows = [rows_of(&typed)?, rows_of(&written.collect::<Result<Vec<_>>>()?)?];
    let whole = (0..batch.num_rows()).filter(|row| typed.iter().all(|it| it.is_valid(*row)));
    Ok(Vec::from_iter(whole.map(|row| {
        let [typed, written] =
            [0, 1].map(|it| hasher.hash_one((databases[row], rows[it].row(row))));
        (DbId(databases[row]), typed, written)
    })))
}
