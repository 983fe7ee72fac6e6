//! Judges whether an `ALTER COLUMN` has parted children from their parents, as a child's `'007'` that
//! counts as 7 is from a parent's that stays text.
//!
//! The retype itself notes the keys that are about to lose their parent. The verdict waits for the end,
//! as a later statement or release may retype the other side, or see to those rows.

use super::Failure;
use super::lookups::{Link, Rows};
use super::rebuild::changed_columns;
use crate::App;
use crate::describe::from_sqlite;
use crate::names::Names;
use crate::plan::Plan;
use crate::publish::turns_keys_off;
use crate::sql::Tokens;
use crate::storage::Storage;
use parking_lot::Mutex;
use rusqlite::{Connection, Row};
use std::collections::{BTreeMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::Version;

/// For one retype of one foreign key. Past this many, each orphan of that key counts as the retype's.
const NOTED_KEYS: usize = 1 << 20;

/// What the retypes of an upgrade have noted. Clones share it, so a replay can carry it from one of
/// its stops to the next.
#[derive(Clone, Default)]
pub struct Partings(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    /// Each that the rows have obeyed on the way, even if a version in between lacks it.
    links: Vec<Link>,
    /// Hashes of children's keys, by the retype's version and the place of their link.
    keys: BTreeMap<(Version, usize), HashSet<u64>>,
}

impl Partings {
    /// Takes in the foreign keys that the rows obey under this storage.
    pub(super) fn meet(&self, rows: Rows<'_>, storage: &Storage) -> rusqlite::Result<()> {
        let links = &mut self.0.lock().links;
        for link in Link::all(rows, storage)? {
            if !links.contains(&link) {
                links.push(link);
            }
        }
        Ok(())
    }

    /// Comes as a version goes from one storage to the next, while the rows still fit the first.
    pub(super) fn note(
        &self,
        rows: Rows<'_>,
        version: Version,
        [before, after]: [&Storage; 2],
    ) -> rusqlite::Result<()> {
        self.meet(rows, before)?;
        let Notes { links, keys } = &mut *self.0.lock();
        for (place, link) in links.iter().enumerate() {
            let lookups = link.lookup(rows, before).zip(link.lookup(rows, after));
            let Some((old, new)) = lookups.filter(|(old, new)| old != new) else { continue };
            let (written, converted) = (old.written(), new.converted());
            let select = format!(
                "SELECT {written}, {converted} {} AND {} AND NOT {}",
                old.children(),
                old.finds_parent(),
                new.finds_parent()
            );
            let (mut select, width) = (rows.connection.prepare(&select)?, link.width());
            let mut parted = select.raw_query();
            while let Some(row) = parted.next()? {
                let noted = keys.entry((version, place)).or_default();
                if noted.len() >= NOTED_KEYS {
                    break;
                }
                // A later statement may convert the key for good.
                noted.extend([digest(row, 0..width), digest(row, width..2 * width)]);
            }
        }
        Ok(())
    }

    /// The first version that took a parent from a row that still lacks it. The database is at `at`.
    /// Only the keys to or from a table whose name `is_judged` count.
    pub fn find_orphaning(
        &self,
        connection: &Connection,
        (app, at): (&App, Version),
        is_judged: &dyn Fn(&str) -> bool,
    ) -> rusqlite::Result<Option<Failure>> {
        let Notes { links, keys } = &*self.0.lock();
        if keys.is_empty() {
            return Ok(None);
        }
        let last = app.version(at).ok_or_else(|| super::no_version(at))?;
        let storage = Plan::storage_of(&last).map_err(|error| super::unavailable(error.message))?;
        let rows = Rows { connection, storage: &storage, names: &Names::of(&last.schema) };
        let enforced = Link::all(rows, &storage)?;
        for (&(version, place), noted) in keys.iter().filter(|((version, _), _)| *version <= at) {
            let link = Some(&links[place]).filter(|it| enforced.contains(it));
            let Some(now) = link.and_then(|it| it.lookup(rows, &storage)) else { continue };
            if !is_judged(&now.child) && !is_judged(&now.parent) {
                continue;
            }
            let select = format!(
                "SELECT {} {} AND NOT {}",
                now.written(),
                now.children(),
                now.finds_parent()
            );
            let mut select = connection.prepare(&select)?;
            let mut orphans = select.raw_query();
            while let Some(row) = orphans.next()? {
                if noted.len() >= NOTED_KEYS
                    || noted.contains(&digest(row, 0..links[place].width()))
                {
                    let cause = parting(&now.parent);
                    return Ok(Some(Failure { version, line: None, cause, transient: false }));
                }
            }
        }
        Ok(None)
    }
}

fn digest(row: &Row<'_>, columns: Range<usize>) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    columns.for_each(|at| from_sqlite(row.get_ref_unwrap(at)).encode(&mut bytes));
    bytes.hash(&mut hasher);
    hasher.finish()
}

fn parting(parent: &str) -> String {
    format!(
        "FOREIGN KEY constraint failed: rows would lose their parents in {parent} once a key has \
         another type or collation: change the key on both sides, or those rows first"
    )
}

/// Whether a version's retypes are judged. A withdrawal has no text, so it goes by the two storages.
pub fn may_part(app: &App, version: Version) -> bool {
    if !app.withdraws(version) {
        return app.stored(version).is_some_and(|it| alters_with_keys_on(&it.sql()));
    }
    let storage = |number| Plan::storage_of(&*app.version(Version(number))?).ok();
    storage(version.0 - 1).zip(storage(version.0)).is_none_or(|(before, after)| {
        let mut tables = after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new)));
        tables.any(|(old, new)| old.strict != new.strict || !changed_columns(old, new).is_empty())
    })
}

fn alters_with_keys_on(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let alters = |mut at| {
        tokens.eat(&mut at, &["ALTER", "TABLE"]) && {
            tokens.eat_name(&mut at);
            tokens.is(at, "ALTER")
        }
    };
    tokens.all().any(alters) && !turns_keys_off(sql)
}
