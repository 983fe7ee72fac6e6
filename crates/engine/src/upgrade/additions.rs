//! Keeps a withdrawal from dropping what clients have written to the [additions](Addition) of its release.
//!
//! The rows can't tell a client's value from one that the migration gave, so the header notes which releases'
//! additions no client has written. A withdrawal asks the homes first. A write may still come before it
//! arrives, so a home also fails an upgrade that would drop one.

use crate::connection::open_handle;
use crate::header::Header;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::Shape;
use crate::sqlite::RowChange;
use crate::{App, Context, Engine};
use rusqlite::Connection;
use std::cell::LazyCell;
use std::time::Duration;
use tidewater_model::changes::Op;
use tidewater_model::schema::ObjectKind;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{Result, Version};
use tidewater_schema::sql::mentions;
use tidewater_schema::{Addition, Captured, Failure, Lens, published_under};

pub const ABANDON: &str = "abandon_writes";

/// Before this, a node of 0.5.0 may lead again, and notes no write.
const NOTES_WRITES: ClusterVersion = ClusterVersion(5);
/// An app's first version can't be withdrawn.
const FIRST_TO_WITHDRAW: Version = Version(2);

/// Whether every write that follows an upgrade to this version will be noted.
pub fn is_watched(app: &App, version: Version) -> bool {
    let under = app.version(version).and_then(|it| published_under(&it).ok());
    under.is_some_and(|it| it >= NOTES_WRITES)
}

/// For an upgrade from a version to one that [is watched](is_watched).
pub fn note_upgrade(header: &mut Header, from: Version) {
    if header.unwritten_from.is_none() {
        header.unwritten_from = Since::new(NOTES_WRITES, from.next().max(FIRST_TO_WITHDRAW));
    }
}

/// The first release whose additions a request must watch.
pub fn to_watch(header: &Header, in_force: ClusterVersion) -> Option<Version> {
    match header.unwritten_from {
        None => (in_force >= NOTES_WRITES).then(|| header.version.max(FIRST_TO_WITHDRAW)),
        Some(known) => Some(*known),
    }
}

/// The newest release, `first` or later, whose additions a client's change of a row writes to.
pub fn written_by(
    change: &RowChange<'_>,
    table: &Captured,
    lens: &Lens,
    shape: &Shape,
    first: Version,
) -> Option<Version> {
    let [made_in, extended_in] = table.added_in;
    if extended_in < first || change.op == Op::Delete {
        return None;
    }
    // A trigger computes a column from others, unless it carries out a client's write to a view, or a client made it.
    let is_computed = LazyCell::new(|| {
        let mut own = shape.own.followed.schema.objects.iter();
        change.depth() > 0
            && !lens.has_writable_views()
            && !own.any(|it| it.kind == ObjectKind::Trigger && mentions(&it.sql, &table.name))
    });
    let columns = table.columns.iter().enumerate().filter(|(at, column)| {
        let value = |it| crate::capture::as_read(table, *at, it);
        let before = || match change.op {
            Op::Insert => Some(column.added_default.as_ref()),
            _ => value(change.old_value(*at)),
        };
        column.added_in >= first
            && column.generated.is_none()
            && (change.is_blob_write() || value(change.new_value(*at)) != before())
            && (column.added_in == made_in || !*is_computed)
    });
    columns.map(|(_, column)| column.added_in).max()
}

/// The values of a restore or an import may have come from clients or from a migration.
pub fn note_write(header: &mut Header, release: Version, is_loaded: bool) {
    match is_loaded {
        true => forget(header),
        false if is_written(header, release) => {}
        false => header.unwritten_from = Since::new(NOTES_WRITES, release.next()),
    }
}

/// A withdrawal then asks about any value that it finds, and the upgrade doesn't fail for one.
pub fn forget(header: &mut Header) {
    header.unwritten_from = None;
}

/// Whether a client has written to the additions of this release, or else of a later one.
fn is_written(header: &Header, release: Version) -> bool {
    header.unwritten_from.is_some_and(|it| *it > release)
}

/// Whether leaving its version may drop writes, so that the upgrade can take no shortcut.
pub fn is_at_stake(header: &Header, app: &App) -> bool {
    app.is_withdrawn(header.version) && is_written(header, app.last_standing(header.version).next())
}

/// The failure of an upgrade that would drop writes which were not abandoned.
pub fn refusal(
    connection: &Connection,
    header: &Header,
    app: &App,
    to: Version,
) -> Result<Option<Failure>, Stop> {
    for version in app.path(header.version, to).filter(|_| is_at_stake(header, app)) {
        let guarded = app.guarded_additions(version)?.filter(|it| is_written(header, it.0));
        let Some((release, additions)) = guarded else { continue };
        let names = with_values(connection, header, app, &additions)?.join(", ");
        if !names.is_empty() {
            let cause = format!(
                "clients have written to {names}, which the withdrawal of version {release} would \
                 drop: read those values as a client that names no version, and then mend the \
                 database with PRAGMA {ABANDON}"
            );
            return Ok(Some(Failure { version, line: None, cause, transient: false }));
        }
    }
    Ok(None)
}

fn with_values(
    connection: &Connection,
    header: &Header,
    app: &App,
    additions: &[Addition],
) -> rusqlite::Result<Vec<String>> {
    let (stored, mut names) = (app.version(header.version).expect("it is published"), Vec::new());
    for addition in additions {
        if addition.has_values(connection, &stored.schema)? {
            names.push(addition.name.clone());
        }
    }
    Ok(names)
}

impl Engine {
    /// The names of those `additions` of a release in which the database may have clients' values.
    pub fn written_additions(
        &self,
        context: Context<'_>,
        (release, additions): (Version, &[Addition]),
        time: Duration,
    ) -> Result<Vec<String>> {
        let Some(app) = context.app else { return Ok(Vec::new()) };
        let look = |host: &Host<'_>| {
            let header = host.draft.borrow().header.clone();
            if header.unwritten_from.is_some() && !is_written(&header, release) {
                return Ok(Vec::new());
            }
            host.meter.start_upgrade(time);
            let handle = open_handle(host)?;
            Ok(with_values(&handle, &header, app, additions)?)
        };
        Host::serve(context, look).map_err(Stop::into_error)
    }
}
