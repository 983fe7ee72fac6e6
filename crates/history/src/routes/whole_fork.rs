//! Makes a large fork from a file as it is: its pages go to the home, and its rows straight to the lake's store.
//!
//! The home never runs a statement for them. Both go at once, and nothing counts until the record that
//! completes the copy, which names the rows' files.

use super::load::{PATIENCE, add_batch};
use super::{at_least, bare, may_pass};
use crate::apps::Release;
use crate::file::OpenFile;
use crate::pages::{Reader, Store};
use crate::recover::bar_used_keys;
use crate::whole_rows::each_batch;
use crate::{Shared, failed, side_by_side, wait};
use bytes::Bytes;
use futures::TryStreamExt;
use rusqlite::Connection;
use std::collections::{BTreeSet, VecDeque};
use std::future::ready;
use std::sync::Arc;
use std::time::Instant;
use tidewater_control::Reservation;
use tidewater_engine::{Context, PAGE_BYTES};
use tidewater_lake::Database;
use tidewater_model::home::{Fill, WholeCopy};
use tidewater_model::schema::Schema;
use tidewater_model::sql::Access;
use tidewater_model::updates::Since;
use tidewater_model::{Code, Position, Result};
use tidewater_schema::{COUNTERS, Captured, sequence_table};
use tokio_util::task::AbortOnDropHandle;

/// A fork that adds less to a new database goes as SQL. That lays out its schema as the app's other
/// databases have it, so it shares their connections.
const LEAST_BYTES: u64 = 4 << 20;
/// A call waits for the one before, so it must be worth a round trip between regions.
const PAGES_A_CALL: u32 = 16 << 10;
const PARTS_AT_ONCE: usize = 6;

pub struct WholeFork<'a> {
    shared: &'a Shared,
    file: &'a OpenFile,
    pages: Store,
    own_schema: Option<Arc<Schema>>,
    /// In order of id.
    tables: Vec<Captured>,
    starts_with_counters: bool,
    is_spoken: Since<4, ()>,
}

impl<'a> WholeFork<'a> {
    /// `None` if the fork must go as SQL. `made` is a new database of the file's release.
    ///
    /// A fork that takes its source's name `succeeds` that, and gets the repeats of its requests. Only pages can
    /// carry the keys of those.
    pub fn of(
        shared: &'a Shared,
        [file, made]: [&'a OpenFile; 2],
        release: &Release,
        succeeds: Option<&Database>,
    ) -> Result<Option<Self>> {
        let has_keys = |source| {
            let mut keys = shared.lake.used_keys(source).try_filter(|it| ready(!it.is_empty()));
            wait(keys.try_next()).map(|first| first.is_some())
        };
        if file.bytes()? < made.bytes()? + LEAST_BYTES && !succeeds.map_or(Ok(false), has_keys)? {
            return Ok(None);
        }
        // A copy loosens a unique key in which stored rows clash. As SQL, the home refuses those rows.
        let is_as_declared =
            definitions(&made.connection)?.is_subset(&definitions(&file.connection)?);
        let is_spoken = Since::new(wait(shared.control.cluster_version())?, ());
        let Some(is_spoken) = is_spoken.filter(|_| is_as_declared) else { return Ok(None) };

        let (app, mut pages) =
            (release.app.as_ref(), file.to_store(shared, &release.new_database(shared)?)?);
        let lens = app.map(|app| app.past_lens(app.newest(), app.newest())).transpose()?;
        let is_own = |name: &str| lens.as_ref().is_none_or(|lens| !lens.owns(name));
        let own = tidewater_schema::OwnSchema::default();
        let own = own.follow(&file.connection, "", &is_own).map_err(failed)?;
        let mut tables = Vec::from_iter(lens.iter().flat_map(|it| it.tables()).cloned());
        tables.extend(own.schema.tables.iter().map(Captured::from));
        let delta =
            shared.engine.adopt_copy(Context::new(&mut Reader::new(&pages), None), own, false)?;
        pages.apply(&delta, &shared.folder).map_err(failed)?;
        succeeds.map_or(Ok(()), |source| bar_used_keys(shared, source, &mut pages))?;
        let own_schema = shared.engine.own_schema(Context::new(&mut Reader::new(&pages), None))?;
        let own_schema = Some(own_schema).filter(|it| **it != Schema::default());

        let has_counters =
            |it: &OpenFile| it.connection.table_exists(Some("main"), COUNTERS).map_err(failed);
        tables.extend(has_counters(file)?.then(|| Captured::from(&sequence_table())));
        tables.sort_by_key(|it| it.id);
        let starts_with_counters = has_counters(made)?;
        Ok(Some(Self { shared, file, pages, own_schema, tables, starts_with_counters, is_spoken }))
    }

    /// Gives the copy its pages, and returns its rows for the state that those are expected to make.
    pub fn fill(&self, copy: &mut Reservation) -> Result<WholeCopy> {
        if self.starts_with_counters {
            // Unlike the app's tables, the lake already has these where it will look for the copy's.
            wait(add_batch(copy, Access::Fork, 1, vec![bare(&format!("DELETE FROM {COUNTERS}"))]))?;
        }
        let (db, app, start) = (copy.db(), copy.app(), wait(copy.position())?);
        let (pages, own_schema, is_spoken) = (&self.pages, &self.own_schema, self.is_spoken);
        let send = || wait(send_pages(copy, (pages, own_schema), is_spoken));
        let store = || {
            let state = Database { app, ..wait(at_least(&self.shared.lake, db, start.lsn))? };
            self.store_rows(state, Position { lsn: start.lsn.next(), ..start })
        };
        let (sent, stored) = side_by_side(send, store);
        sent.and(stored)
    }

    /// For a copy that has moved since its rows were stored.
    pub fn rows_again(&self, copy: &Reservation, as_of: Position) -> Result<WholeCopy> {
        let state = wait(at_least(&self.shared.lake, copy.db(), as_of.lsn))?;
        self.store_rows(Database { app: copy.app(), ..state }, as_of)
    }

    fn store_rows(&self, mut state: Database, as_of: Position) -> Result<WholeCopy> {
        state.last.position = as_of;
        let mut whole = WholeCopy { as_of, changes: Default::default(), parts: Vec::new() };
        let mut storing = VecDeque::<AbortOnDropHandle<Result<Option<Bytes>>>>::new();
        let mut finish = |storing: &mut VecDeque<_>, left: usize| -> Result<()> {
            while let Some(task) = (storing.len() > left).then(|| storing.pop_front()).flatten() {
                let stored: std::result::Result<Result<Option<Bytes>>, _> = wait(task);
                whole.parts.extend(stored.map_err(failed)??);
            }
            Ok(())
        };
        each_batch(&self.file.connection, &self.tables, &mut |first, rows| {
            finish(&mut storing, PARTS_AT_ONCE - 1)?;
            let (lake, state) = (self.shared.lake.clone(), state.clone());
            let task = async move { lake.store_copied_rows(&state, state.app, first, rows).await };
            storing.push_back(AbortOnDropHandle::new(tokio::spawn(task)));
            Ok(())
        })?;
        finish(&mut storing, 0)?;
        Ok(whole)
    }
}

/// The home says each time how far it has got, so this carries on after a failover, or starts again after a move.
async fn send_pages(
    copy: &mut Reservation,
    (pages, own_schema): (&Store, &Option<Arc<Schema>>),
    is_spoken: Since<4, ()>,
) -> Result<()> {
    let (count, mut next, mut furthest) = (pages.count(), 0, 0);
    let mut deadline = Instant::now() + PATIENCE.0;
    loop {
        let mut run = vec![[0; PAGE_BYTES]; PAGES_A_CALL.min(count - next) as usize];
        pages.read(next, &mut run).map_err(failed)?;
        let (pages, own_schema) = (run.into_flattened().into(), own_schema.clone());
        let fill = Fill { db: copy.db(), count, first: next, pages, own_schema };
        match copy.fill(is_spoken.map(|()| fill)).await {
            Ok(None) => return Ok(()),
            Ok(Some(taken)) if taken > furthest => {
                (next, furthest, deadline) = (taken, taken, Instant::now() + PATIENCE.0);
            }
            Ok(Some(taken)) if taken > next || Instant::now() < deadline => next = taken,
            Ok(Some(_)) => {
                return Err(Code::Unavailable.error("the copy's home keeps losing its pages"));
            }
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                copy.check_kept().await?;
                tokio::time::sleep(PATIENCE.1).await;
            }
            Err(error) => return Err(error),
        }
    }
}

fn definitions(connection: &Connection) -> Result<BTreeSet<(String, Option<String>)>> {
    let mut select = connection.prepare("SELECT name, sql FROM sqlite_schema").map_err(failed)?;
    let rows = select.query_map([], |row| row.try_into()).map_err(failed)?;
    rows.collect::<rusqlite::Result<_>>().map_err(failed)
}
