//! The new databases that the last few compiled versions were tried on. The next version starts
//! from its forerunner's, so compiling doesn't replay every backfill that the app has ever had.

use super::script::bounded;
use crate::{App, Failure, Inputs, upgrade};
use parking_lot::Mutex;
use rusqlite::{Connection, MAIN_DB};
use std::collections::VecDeque;
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::schema::AppVersion;

const KEPT_BYTES: usize = 8 << 20;
const KEPT_SAMPLES: usize = 16;

/// Each file with the [`identity`] of its versions, oldest first.
static SAMPLES: Mutex<VecDeque<(blake3::Hash, Vec<u8>)>> = Mutex::new(VecDeque::new());

/// All that a new database depends on.
fn identity(versions: &[Arc<AppVersion>]) -> blake3::Hash {
    let each = versions.iter().map(|it| (it.published_at, it.oldest_live, &it.sql));
    blake3::hash(&postcard::to_stdvec(&each.collect::<Vec<_>>()).expect("it encodes"))
}

/// A new database at the app's newest version.
pub fn new_database(app: &App) -> rusqlite::Result<Result<Connection, Failure>> {
    let (mut connection, mut from) = (bounded()?, Version(0));
    let earlier = &app.versions()[..app.versions().len() - 1];
    let wanted = identity(earlier);
    if let Some((_, file)) = SAMPLES.lock().iter().find(|(identity, _)| *identity == wanted) {
        connection.deserialize_read_exact(MAIN_DB, &file[..], file.len(), false)?;
        connection.execute_batch(super::script::BOUNDS)?;
        from = Version(earlier.len() as u32);
    }
    connection.execute_batch("BEGIN")?;
    if let Err(failure) = upgrade(&connection, app, from, app.newest(), &Inputs::default(), &mut ())
    {
        return Ok(Err(failure));
    }
    connection.execute_batch("COMMIT")?;

    let file = connection.serialize(MAIN_DB)?.to_vec();
    let mut samples = SAMPLES.lock();
    samples.push_back((identity(app.versions()), file));
    while samples.len() > KEPT_SAMPLES
        || samples.iter().map(|(_, file)| file.len()).sum::<usize>() > KEPT_BYTES
    {
        samples.pop_front();
    }
    Ok(Ok(connection))
}
