//! The new database that a version is tried on. It starts from an image, or else from the one that its
//! forerunner was tried on, so compiling doesn't replay every backfill that the app has ever had.

use super::script::bounded;
use crate::lone_lock::LoneLock;
use crate::{App, Failure, Inputs, upgrade};
use rusqlite::{Connection, MAIN_DB};
use std::collections::VecDeque;
use tidewater_model::Version;

const KEPT_BYTES: usize = 8 << 20;
const KEPT_SAMPLES: usize = 16;

/// Each file with the [`identity`] of its versions, oldest first.
static SAMPLES: LoneLock<VecDeque<(Option<u64>, Vec<u8>)>> = LoneLock::new(VecDeque::new());

/// A new database at some version, as a SQLite file.
pub struct Sample {
    pub version: Version,
    pub file: Vec<u8>,
}

fn identity(app: &App, version: Version) -> Option<u64> {
    app.stored(version).map(|it| it.digest)
}

fn kept(app: &App, version: Version) -> Option<Sample> {
    let (samples, wanted) = (SAMPLES.lock(), identity(app, version));
    let (_, file) = samples.iter().find(|(identity, _)| *identity == wanted)?;
    Some(Sample { version, file: file.clone() })
}

/// A new database at the app's newest version.
pub fn new_database(
    app: &App,
    start: Option<Sample>,
) -> rusqlite::Result<Result<Connection, Failure>> {
    let (mut connection, mut from) = (bounded()?, Version(0));
    let start = start.or_else(|| kept(app, Version(app.newest().0 - 1)));
    if let Some(Sample { version, file }) = start {
        connection.deserialize_read_exact(MAIN_DB, &file[..], file.len(), false)?;
        super::script::bound(&connection)?;
        from = version;
    }
    if from == app.newest() {
        // An upgrade leaves them on too.
        return connection.execute_batch("PRAGMA foreign_keys = ON").map(|()| Ok(connection));
    }
    connection.execute_batch("BEGIN")?;
    if let Err(failure) = upgrade(&connection, app, from, app.newest(), &Inputs::default(), &mut ())
    {
        return Ok(Err(failure));
    }
    connection.execute_batch("COMMIT")?;

    let file = connection.serialize(MAIN_DB)?.to_vec();
    let mut samples = SAMPLES.lock();
    samples.push_back((identity(app, app.newest()), file));
    while samples.len() > KEPT_SAMPLES
        || samples.iter().map(|(_, file)| file.len()).sum::<usize>() > KEPT_BYTES
    {
        samples.pop_front();
    }
    Ok(Ok(connection))
}
