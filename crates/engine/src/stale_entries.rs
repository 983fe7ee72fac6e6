//! Keeps clients from finding the entries that 0.4.1 or earlier left in a [suspect index](SuspectIndexes).
//!
//! An [examination](crate::examination) looks for them before a client that has the index's table is served.
//! If it finds any, such clients can't read the index until one of them vouches for it.

use crate::header::Header;
use crate::host::Host;
use crate::meter::Stop;
use crate::upgrade::Attempt;
use crate::{App, connection::open_handle};
use rusqlite::ErrorCode::{DatabaseBusy, OutOfMemory, SystemIoFailure};
use rusqlite::hooks::{AuthAction, AuthContext};
use std::collections::BTreeSet;
use tidewater_model::Version;
use tidewater_model::updates::ClusterVersion;
use tidewater_schema::{KEEPS_INDEXES_UP, Lens, SuspectIndexes};

pub const TRUST: &str = "trust_search_indexes";

/// `since` is [`SuspectIndexes::since`]. Until an update is finalized, a node of 0.4.1 may lead again
/// and leave more entries.
pub fn is_check_due(header: &Header, since: Version, in_force: ClusterVersion) -> bool {
    since > header.searches_checked_at
        || since > Version(0) && !header.is_search_check_final && in_force >= KEEPS_INDEXES_UP
}

/// The suspect indexes, if the database is due for a check of them.
pub fn due(host: &Host<'_>, app: Option<&App>) -> Result<Option<SuspectIndexes>, Stop> {
    let header = host.draft.borrow().header.clone();
    let suspects = app.map(|app| app.suspect_indexes(header.version)).transpose()?;
    Ok(suspects.filter(|it| is_check_due(&header, it.since, host.cluster_version)))
}

/// It leaves the draft fit for nothing else.
pub fn check(host: &Host<'_>, app: Option<&App>) -> Result<Attempt, Stop> {
    let Some((app, suspects)) = app.zip(due(host, app)?) else {
        return Ok(Attempt::Checked { is_stale: false });
    };
    let stored = app.version(host.draft.borrow().header.version).expect("it has suspects");
    let handle = open_handle(host)?;
    host.overflow.get().map_or(Ok(()), |overflow| overflow.prepare(&handle))?;
    handle.execute_batch("BEGIN")?;
    let is_stale = suspects.have_stale_entries(&handle, app, &stored).or_else(|error| {
        match error.sqlite_error_code() {
            Some(DatabaseBusy | OutOfMemory | SystemIoFailure) => Err(error),
            // A trigger has failed, so nothing shows that the index is sound.
            _ => Ok(true),
        }
    });
    Ok(Attempt::Checked { is_stale: is_stale? })
}

pub fn note_check(header: &mut Header, is_stale: bool, in_force: ClusterVersion) {
    (header.searches_checked_at, header.has_stale_entries) = (header.version, is_stale);
    header.is_search_check_final = in_force >= KEEPS_INDEXES_UP;
}

pub fn trust(header: &mut Header) {
    if std::mem::take(&mut header.has_stale_entries) {
        header.is_search_check_final = true;
    }
}

pub fn refusal(index: &str) -> String {
    format!(
        "{index} has entries that no row accounts for, which a delete under Tidewater 0.4.1 or earlier \
         may have left, so its searches could find deleted rows: delete those entries or rebuild it, and \
         then send PRAGMA {TRUST}"
    )
}

/// What a statement does with suspect indexes. Each use comes with the trigger or view that makes it.
#[derive(Default)]
pub struct SuspectUses {
    reads: BTreeSet<(String, Option<String>)>,
    writes: BTreeSet<(String, Option<String>)>,
}

impl SuspectUses {
    pub fn note(&mut self, context: &AuthContext<'_>, lens: &Lens) {
        let (uses, table) = match context.action {
            AuthAction::Read { table_name, .. } => (&mut self.reads, table_name),
            AuthAction::Update { table_name, .. } | AuthAction::Delete { table_name } => {
                (&mut self.writes, table_name)
            }
            _ => return,
        };
        let index = lens.suspect_indexes().iter().find(|it| it.eq_ignore_ascii_case(table));
        uses.extend(index.map(|it| (it.clone(), context.accessor.map(str::to_owned))));
    }

    /// One that it reads for another purpose than to find the entries that it changes.
    pub fn searched(&self) -> Option<String> {
        self.reads.difference(&self.writes).next().map(|it| it.0.clone())
    }
}
