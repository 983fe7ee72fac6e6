//! Direct access for whoever builds a private copy of a database from its rows.

use crate::connection::open_handle;
use crate::host::Host;
use crate::meter::Stop;
use crate::pragmas::Settings;
use crate::shape::{Own, STORED_PRAGMAS, Shape};
use crate::sqlite::File;
use crate::upgrade::additions;
use crate::{Context, Delta, Engine, PAGE_BYTES, Page};
use rusqlite::Connection;
use std::sync::Arc;
use tidewater_model::changes::UsedKey;
use tidewater_model::{Epoch, Result, Timestamp, schema::Schema};
use tidewater_schema::OwnSchema;

/// The page that makes a copy of a SQLite file's pages, when it comes before them. `like` is that of a copy at
/// the same version. The result must be [edited](Engine::edit_copy) or [adopted](Engine::adopt_copy) before use.
pub fn page_before_file(like: &Page, pages: u32) -> Result<Page> {
    Ok(crate::header::Header::decode(like)?.with_main_file(pages).encode())
}

impl Engine {
    /// Runs `work` in one transaction with no guard, triggers or foreign keys. Nothing is captured,
    /// so this is never for a database that has a log.
    pub fn edit_copy(
        &self,
        context: Context<'_>,
        work: impl FnOnce(&Connection) -> Result<()>,
    ) -> Result<Delta> {
        let edited = Host::serve(context, |host| {
            let handle = open_handle(host)?;
            Settings::from_session(&[], true).apply(&handle, Settings::default())?;
            handle.execute_batch("BEGIN")?;
            work(&handle)?;
            handle.execute_batch("COMMIT")?;
            let fingerprint = Shape::read(&handle, Own::default())?.fingerprint(&handle)?;
            let mut draft = host.draft.borrow_mut();
            draft.header.fingerprint = fingerprint;
            additions::forget(&mut draft.header);
            draft.commit();
            Ok(draft.delta()?)
        });
        edited.map_err(Stop::into_error)
    }

    /// Makes a finished copy fit to be a home, whose clients' DDL carries on from `own`. If its rows
    /// are as an earlier version of Tidewater left them, it is examined like a home of that age.
    pub fn adopt_copy(
        &self,
        context: Context<'_>,
        own: OwnSchema,
        is_inherited: bool,
    ) -> Result<Delta> {
        let adopted = Host::serve(context, |host| {
            let handle = open_handle(host)?;
            let mut own = Own { followed: own, ..Own::default() };
            for (name, value) in STORED_PRAGMAS.iter().zip(&mut own.pragmas) {
                *value = handle.pragma_query_value(None, name, |row| row.get(0))?;
            }
            // The file's cookie follows the fingerprint only if its first page is written.
            handle.pragma_update(None, STORED_PRAGMAS[0], own.pragmas[0])?;
            if own != Own::default() {
                self.0.side.set_own(host, &own)?;
            }
            let fingerprint = Shape::read(&handle, own)?.fingerprint(&handle)?;
            let mut draft = host.draft.borrow_mut();
            (draft.header.is_examined, draft.header.has_no_orphans) = (false, false);
            draft.header.has_checked_entries &= !is_inherited;
            draft.header.searches_checked_at = Default::default();
            draft.header.fingerprint = fingerprint;
            additions::forget(&mut draft.header);
            draft.commit();
            Ok(draft.delta()?)
        });
        adopted.map_err(Stop::into_error)
    }

    /// Has a copy that is to be a home refuse repeats of the requests that had these keys.
    pub fn bar_keys(&self, context: Context<'_>, keys: &[UsedKey]) -> Result<Delta> {
        let barred = Host::serve(context, |host| {
            keys.iter().try_for_each(|key| self.0.side.bar(host, key))?;
            Ok(host.draft.borrow_mut().delta()?)
        });
        barred.map_err(Stop::into_error)
    }

    /// For a copy whose keys up to some time are lost, and would have lasted `until` then.
    pub fn bar_unknown_keys(&self, context: Context<'_>, until: Timestamp) -> Result<Delta> {
        let barred = Host::serve(context, |host| {
            self.0.side.bar_unknown(host, until)?;
            Ok(host.draft.borrow_mut().delta()?)
        });
        barred.map_err(Stop::into_error)
    }

    /// Has a copy that is to be a home in this epoch say nothing certain of earlier transactions.
    pub fn note_recovery(&self, context: Context<'_>, epoch: Epoch) -> Result<Delta> {
        let noted = Host::serve(context, |host| {
            self.0.side.note_recovery(host, epoch)?;
            Ok(host.draft.borrow_mut().delta()?)
        });
        noted.map_err(Stop::into_error)
    }

    /// The idempotency keys that a home still keeps.
    pub fn used_keys(&self, context: Context<'_>) -> Result<Vec<UsedKey>> {
        Host::serve(context, |host| self.0.side.keys(host)).map_err(Stop::into_error)
    }

    /// A home's own tables and objects, as its records carry them.
    pub fn own_schema(&self, context: Context<'_>) -> Result<Arc<Schema>> {
        Host::serve(context, |host| Ok(self.0.side.own(host)?.schema())).map_err(Stop::into_error)
    }

    /// Hands over the pages of the SQLite file that clients see, in order.
    pub fn read_main_file(
        &self,
        context: Context<'_>,
        mut take: impl FnMut(&Page) -> Result<()>,
    ) -> Result<()> {
        let read = Host::serve(context, |host| {
            let (mut draft, mut page) = (host.draft.borrow_mut(), [0; PAGE_BYTES]);
            for number in 0..draft.page_count(File::Main) {
                draft.read(File::Main, number, &mut page)?;
                take(&page)?;
            }
            Ok(())
        });
        read.map_err(Stop::into_error)
    }

    /// The page at the root of each table and index, with the table's name. Nothing can read a
    /// table without reading one of its roots, and only DDL moves them.
    pub fn root_pages(&self, context: Context<'_>) -> Result<Vec<(u32, String)>> {
        let roots = Host::serve(context, |host| {
            let handle = open_handle(host)?;
            let sql = "SELECT rootpage - 1, tbl_name FROM sqlite_schema WHERE rootpage > 0";
            let locate = |number| host.draft.borrow().header.locate(File::Main, number);
            let mut select = handle.prepare(sql)?;
            let roots = select.query_map([], |row| Ok((locate(row.get(0)?), row.get(1)?)))?;
            Ok(roots.collect::<Result<_, _>>()?)
        });
        roots.map_err(Stop::into_error)
    }
}
