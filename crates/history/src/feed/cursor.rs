//! A place in an app's stream: a snapshot, such as `4182`, or one record in it, such as `4182-17-118`.

use std::{fmt, str::FromStr};
use tidewater_model::{Code, DbId, Error, Lsn, SnapshotId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cursor {
    pub snapshot: SnapshotId,
    /// The last record that has been read, unless all of the snapshot has.
    pub record: Option<(DbId, Lsn)>,
}

impl Cursor {
    pub fn after(snapshot: SnapshotId) -> Self {
        Self { snapshot, record: None }
    }

    /// The last snapshot that has been read whole.
    pub fn last_whole(self) -> SnapshotId {
        SnapshotId(self.snapshot.0 - u64::from(self.record.is_some()))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.snapshot)?;
        self.record.map_or(Ok(()), |(db, lsn)| write!(f, "-{db}-{lsn}"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text.split('-').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok(&[snapshot]) => Ok(Self::after(SnapshotId(snapshot))),
            Ok(&[snapshot @ 1..=u64::MAX, db, lsn]) => {
                Ok(Self { snapshot: SnapshotId(snapshot), record: Some((DbId(db), Lsn(lsn))) })
            }
            _ => Err(Code::BadRequest.error(format!(
                "{:?} is no place in the stream: give a snapshot id, or the id of the last event",
                text.chars().take(70).collect::<String>()
            ))),
        }
    }
}
