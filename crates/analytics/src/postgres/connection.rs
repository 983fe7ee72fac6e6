//! One client's statements, in whichever of the two protocols they come.

use super::catalog::PgCatalog;
use super::copy::CopyOut;
use super::cursors::{Cursor, Cursors, rows_to_fetch};
use super::duckdb::Protocol;
use super::listing::Relation;
use super::noted::Catalogued;
use super::reading::ClientStatement;
use super::results::{self, Sight};
use super::settings::{Settings, is_command};
use super::statements::Statements;
use super::told::{Described, Query};
use super::{Server, duckdb, error, error_info, failure, listing, noted, rows};
use crate::sql::{AppAt, Planner};
use crate::tables::{Kind, Room, Typing};
use datafusion::arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::common::ParamValues;
use datafusion::sql::sqlparser::ast;
use futures::{Sink, SinkExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pgwire::api::portal::Format;
use pgwire::api::results::FieldInfo;
use pgwire::api::{ConnectionGuard, ConnectionHandle};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::data::DataRow;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_model::{Code, Result};
use tokio_util::task::task_tracker::TaskTrackerToken;

/// The way to the client.
pub trait Wire: Sink<Message, Error = PgWireError> + Unpin + Send {}

impl<T: Sink<Message, Error = PgWireError> + Unpin + Send> Wire for T {}

pub struct Connection {
    pub server: Arc<Server>,
    pub login: OnceLock<Login>,
    pub settings: Arc<Mutex<Settings>>,
    pub statements: Mutex<Statements>,
    pub cursors: Mutex<Cursors>,
    pub described: Mutex<Described>,
    pub generations: duckdb::Met,
    pub signs: Mutex<duckdb::Signs>,
    /// What the catalogs last told it.
    catalogued: Mutex<Option<(Arc<Catalogued>, Arc<Sight>)>>,
    catalog: OnceLock<Result<PgCatalog>>,
    /// From a cycle's first statement until its replies have been sent.
    in_cycle: Mutex<Option<TaskTrackerToken>>,
}

pub struct Login {
    pub app: String,
    pub token: Option<String>,
    pub is_jdbc: bool,
    pub cancel: Arc<ConnectionHandle>,
    pub _registered: ConnectionGuard,
}

/// A statement whose columns are known, and that hasn't yet had any effect.
pub enum Ready {
    Command(Box<ast::Statement>),
    Setting(RecordBatch),
    Query(Box<Query>),
    Declare { name: String, hold: bool, binary: bool, query: Box<Query> },
    Fetch(Cursor, usize),
    Copy(Box<Query>, CopyOut),
}

/// What a statement is planned for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Query,
    /// A query of the simple protocol, as DuckDB's text scans are.
    Simple,
    /// Finding which parameters may have fractions.
    Parameters(Room),
    DuckDb,
}

pub enum Outcome {
    /// A command's tag.
    Done(&'static str),
    Rows(Cursor),
    Copy(Cursor, CopyOut),
}

impl Ready {
    pub fn fields(&self, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
        match self {
            Self::Command(_) | Self::Declare { .. } | Self::Copy(..) => Ok(Vec::new()),
            Self::Fetch(cursor, _) => rows::fields(&cursor.schema, format),
            Self::Setting(row) => rows::fields(row.schema_ref(), format),
            Self::Query(query) => rows::fields(&query.schema(), format),
        }
    }

    pub fn is_binary(&self) -> bool {
        matches!(self, Self::Fetch(cursor, _) if cursor.is_binary)
    }
}

impl Connection {
    pub fn new(server: Arc<Server>) -> Self {
        let (login, settings, statements, cursors, described, catalogued, catalog, in_cycle) =
            Default::default();
        Self {
            server,
            login,
            settings,
            statements,
            cursors,
            described,
            signs: Mutex::default(),
            generations: duckdb::Met::default(),
            catalogued,
            catalog,
            in_cycle,
        }
    }

    /// After an error, the statements that follow may count on a `SET` that didn't happen.
    pub fn check_not_failed(&self, statement: Option<&ast::Statement>) -> PgWireResult<()> {
        use ast::Statement::{Commit, Rollback};
        let has_failed = self.settings.lock().transaction.status == TransactionStatus::Error;
        match has_failed && !matches!(statement, Some(Commit { .. } | Rollback { .. })) {
            true => Err(error("25P02", "the transaction has failed: roll it back first".into())),
            false => Ok(()),
        }
    }

    pub fn begin_cycle(&self) -> PgWireResult<()> {
        let mut in_cycle = self.in_cycle.lock();
        if in_cycle.is_none() {
            *in_cycle = Some(self.server.queries.begin()?);
        }
        Ok(())
    }

    /// For work that a client may follow with no Sync, which a stopping node would wait for.
    pub async fn outside_cycle<T>(&self, work: impl Future<Output = T>) -> T {
        let was_idle = self.in_cycle.lock().is_none();
        let outcome = work.await;
        if was_idle {
            self.in_cycle.lock().take();
        }
        outcome
    }

    pub async fn prepare(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
    ) -> PgWireResult<Ready> {
        self.prepare_for(statement, parameters, Purpose::Query).await
    }

    pub async fn prepare_for(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
        purpose: Purpose,
    ) -> PgWireResult<Ready> {
        self.check_not_failed(statement.ast())?;
        self.begin_cycle()?;
        if let Some((copy, query)) = CopyOut::of(statement).map_err(failure)? {
            let purpose = if copy.is_duckdbs { Purpose::DuckDb } else { Purpose::Query };
            let mut planned = self.plan(&query, parameters.clone(), purpose).await?;
            if let Some(ast) = query.ast().filter(|_| copy.is_binary()) {
                let described = self.described.lock().of(ast);
                match described {
                    _ if copy.is_duckdbs && planned.only_table(ast).is_some() => {}
                    Some(told) => {
                        // It may be running a prepared query, which goes by any earlier description.
                        if copy.is_duckdbs {
                            self.check_results(&planned, &query, parameters).await?;
                        }
                        planned.copy_as(told)?;
                    }
                    None => {
                        self.check_catalogued(&planned, ast).await.map_err(failure)?;
                        self.check_results(&planned, &query, parameters).await?;
                    }
                }
            }
            return Ok(Ready::Copy(planned, copy));
        }
        match statement.ast() {
            Some(command) if is_command(command) => Ok(Ready::Command(command.clone().into())),
            Some(ast::Statement::ShowVariable { variable }) => {
                let name = variable.iter().map(|part| &*part.value).collect::<Vec<_>>().join(".");
                let value = self.settings.lock().show(&name).map_err(failure)?;
                let column: ArrayRef = Arc::new(StringArray::from(vec![value]));
                Ok(Ready::Setting(
                    RecordBatch::try_from_iter([(name, column)]).expect("one column"),
                ))
            }
            Some(ast::Statement::Declare { stmts }) if !stmts.is_empty() => Ok(Ready::Declare {
                name: stmts[0].names.iter().map(|name| &*name.value).collect(),
                hold: stmts[0].hold == Some(true),
                binary: stmts[0].binary == Some(true),
                query: self
                    .plan_result(&statement.inner_query(), parameters, Purpose::Query)
                    .await?,
            }),
            Some(ast::Statement::Fetch { name, direction, .. }) => {
                let cursor = self.cursors.lock().get(&name.value).map_err(failure)?;
                Ok(Ready::Fetch(cursor, rows_to_fetch(direction).map_err(failure)?))
            }
            _ => self.plan_result(statement, parameters, purpose).await.map(Ready::Query),
        }
    }

    /// For a query whose client is told its types.
    async fn plan_result(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
        purpose: Purpose,
    ) -> PgWireResult<Box<Query>> {
        let query = self.plan(statement, parameters, purpose).await?;
        if let Some(sight) = self.sight(&query, statement).map_err(failure)? {
            let noting = self.server.results.note(&self.server.engine, &sight);
            self.interruptible(noting).await?.map_err(failure)?;
        }
        Ok(query)
    }

    /// The tables that a query of the app names.
    fn sight(&self, query: &Query, statement: &ClientStatement) -> Result<Option<Sight>> {
        let (Some(app), Ok(exact)) = (&query.app, &statement.exact) else { return Ok(None) };
        let named = app.relations().filter(|(schema, kind, table)| {
            exact.words.contains(&table.name.to_ascii_lowercase())
                && (*kind != Kind::History || exact.words.contains(schema))
        });
        let tables = Vec::from_iter(named.map(|it| Relation::of(app, it)));
        let caller = self.server.authority.verify(self.login()?.token.as_deref())?;
        let is_seen = |column: &str| exact.words.takes_any || exact.words.contains(column);
        Ok(Some(Sight::new(app, &caller, &tables, is_seen)))
    }

    /// Refuses a binary `COPY` whose client may go by a result with other types.
    async fn check_results(
        &self,
        query: &Query,
        statement: &ClientStatement,
        parameters: ParamValues,
    ) -> PgWireResult<()> {
        let sight = self.sight(query, statement).map_err(failure)?;
        let (Some(sight), Some(app), Ok(exact)) = (sight, &query.app, &statement.exact) else {
            return Ok(());
        };
        let (engine, listed) = (&self.server.engine, self.catalogued.lock().clone().map(|it| it.1));
        let expectations = sight.expectations(engine, listed.as_deref(), exact.words.takes_any);
        for mut expected in expectations.await.map_err(failure)? {
            let types = app.relations().filter_map(|(schema, kind, table)| {
                Some((kind, table.id, expected.remove(&listing::path_of(schema, &table.name))?))
            });
            let then = app.clone().typed(Typing::ByTable(types.collect()));
            let planning = async {
                Planner::new(engine.session(), then, exact.clone())?.plan(parameters.clone()).await
            };
            match self.interruptible(planning).await? {
                Ok(then) => {
                    let then = Query::of(then, statement, query.app.clone());
                    results::check_types(&then.columns()?, &query.columns()?).map_err(failure)?;
                }
                Err(error) if error.code.is_transient() => return Err(failure(error)),
                // With those types the query had no result.
                Err(_) => {}
            }
        }
        Ok(())
    }

    async fn plan(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
        purpose: Purpose,
    ) -> PgWireResult<Box<Query>> {
        let planning = async {
            let (planner, app) = self.planner(statement, purpose).await?;
            Ok((planner.plan(parameters).await?, app))
        };
        let (planned, app) = self.interruptible(planning).await?.map_err(failure)?;
        Ok(Query::of(planned, statement, app).into())
    }

    /// Also gives the app, unless the statement is about the catalogs.
    pub async fn planner(
        &self,
        statement: &ClientStatement,
        purpose: Purpose,
    ) -> Result<(Planner, Option<AppAt>)> {
        let (login, engine) = (self.login()?, &self.server.engine);
        let caller = self.server.authority.verify(login.token.as_deref())?;
        let moment = self.settings.lock().moment();
        let met = &self.generations;
        let scanner = duckdb::Scanner {
            caller: &caller,
            met,
            has_moment: moment.is_some() || self.is_in_transaction(),
        };
        let app = AppAt::resolve(engine.reader(), &login.app, moment).await?;
        let without_erased = self.settings.lock().is_without_erased() || caller.is_without_erased();
        let app = app.without_erased(without_erased);
        self.settings.lock().pin(moment, &app.view);
        match statement.for_catalog(&app)? {
            Some(mut statement) => {
                let relations =
                    match duckdb::list(engine, &app, &mut statement.ast, scanner).await? {
                        Some(relations) => relations,
                        None if listing::tells_types(&statement.ast) => {
                            self.list(&app, &caller).await?
                        }
                        None => app.relations().map(|it| Relation::of(&app, it)).collect(),
                    };
                let catalog = self.catalog.get_or_init(|| {
                    PgCatalog::new(engine.session(), &login.app, self.settings.clone())
                });
                let catalog = catalog.as_ref().map_err(Clone::clone)?;
                Ok((catalog.planner(app, &relations, statement).await?, None))
            }
            None => {
                let mut exact = statement.exact.clone()?;
                let signs = *self.signs.lock();
                match purpose {
                    Purpose::DuckDb => signs.mend_copy(&mut exact.ast)?,
                    Purpose::Simple => signs.mend_plain_query(&mut exact.ast, met.has_listed())?,
                    Purpose::Query | Purpose::Parameters(_) => {}
                }
                let app = match purpose {
                    Purpose::Simple
                        if met.has_listed() && duckdb::is_text_scan(&app, &exact.ast) =>
                    {
                        duckdb::adapt_scan(engine, app, &mut exact, scanner, Protocol::Text).await?
                    }
                    Purpose::Query | Purpose::Simple => {
                        duckdb::adapt_text_scan(engine, app, &mut exact).await?
                    }
                    Purpose::Parameters(room) => app.typed(Typing::Roomy(room)),
                    Purpose::DuckDb => {
                        duckdb::adapt_scan(engine, app, &mut exact, scanner, Protocol::Binary)
                            .await?
                    }
                };
                let app = engine.with_computed_types(app, &exact.words).await?;
                let planner = Planner::new(engine.session(), app.clone(), exact)?;
                self.server.authority.record_query(&caller, &login.app, moment).await?;
                if moment.is_none() {
                    self.settings.lock().newest_read.get_or_insert(app.view);
                }
                Ok((planner, Some(app)))
            }
        }
    }

    /// The columns with their types, which a binary `COPY` may go by from now on.
    async fn list(&self, app: &AppAt, caller: &Grant) -> Result<Vec<Relation>> {
        let engine = &self.server.engine;
        let relations = self.server.lister.list(engine, app).await?;
        let told = noted::note(engine, app, caller, &relations).await?;
        let sight = Sight::new(app, caller, &relations, |_| true);
        self.server.results.note(engine, &sight).await?;
        *self.catalogued.lock() = Some((told.into(), sight.into()));
        *self.described.lock() = Described::default();
        Ok(relations)
    }

    /// Refuses a binary `COPY` whose client may go by types that the catalogs no longer list.
    async fn check_catalogued(&self, query: &Query, statement: &ast::Statement) -> Result<()> {
        let Some((app, _)) = query.app.as_ref().zip(query.only_table(statement)) else {
            return Ok(());
        };
        let own = self.catalogued.lock().clone();
        let told = match own {
            Some((own, _)) => own,
            None => {
                let caller = self.server.authority.verify(self.login()?.token.as_deref())?;
                noted::read(&self.server.engine, app, &caller).await?.into()
            }
        };
        told.check(query, statement)
    }

    pub fn start(&self, ready: Ready) -> PgWireResult<Outcome> {
        let run = |query: Box<Query>| {
            let (schema, Query { planned, reads_tables, conversions, .. }) =
                (query.schema(), *query);
            if reads_tables {
                self.settings.lock().last_snapshot = planned.snapshot();
            }
            let (sent, batches) = (schema.clone(), self.server.engine.run(planned));
            let scanned = batches.scanned.clone();
            Cursor::new("SELECT", schema, batches.map(move |it| conversions.apply(&sent, it?)))
                .of(scanned)
        };
        Ok(Outcome::Rows(match ready {
            Ready::Command(command) => return self.command(&command).map(Outcome::Done),
            Ready::Declare { name, hold, binary, query } => {
                self.cursors.lock().declare(name, hold, binary, || run(query)).map_err(failure)?;
                return Ok(Outcome::Done("DECLARE CURSOR"));
            }
            Ready::Setting(row) => Cursor::new("SHOW", row.schema(), stream::iter([Ok(row)])),
            Ready::Fetch(from, rows) => from.part(rows),
            Ready::Copy(query, copy) => return Ok(Outcome::Copy(run(query), copy)),
            Ready::Query(query) => run(query),
        }))
    }

    /// Sends rows as they come, and then says whether that was all.
    pub async fn send_rows(
        &self,
        wire: &mut impl Wire,
        cursor: &Cursor,
        format: &Format,
        most: Option<usize>,
    ) -> PgWireResult<()> {
        let fields = rows::fields(&cursor.schema, format)?;
        let message = |row, _| Message::DataRow(row);
        let last = match self.feed_rows(wire, cursor, fields, most, message).await? {
            sent if most == Some(sent) => Message::PortalSuspended(PortalSuspended::new()),
            sent => rows::completion(cursor.tag, Some(sent).filter(|_| cursor.tag != "SHOW")),
        };
        wire.feed(last).await
    }

    pub async fn copy_rows(
        &self,
        wire: &mut impl Wire,
        cursor: &Cursor,
        copy: &CopyOut,
    ) -> PgWireResult<()> {
        let fields = rows::fields(&cursor.schema, &copy.format())?;
        for message in copy.start(&fields) {
            wire.feed(message).await?;
        }
        let message = |row, place| copy.row(&row, place == 0);
        let sent = self.feed_rows(wire, cursor, fields, None, message).await?;
        for message in copy.end(sent) {
            wire.feed(message).await?;
        }
        wire.feed(rows::completion("COPY", Some(sent))).await
    }

    /// `message` gets each row with its place. The result is how many there were.
    async fn feed_rows(
        &self,
        wire: &mut impl Wire,
        cursor: &Cursor,
        fields: Vec<FieldInfo>,
        most: Option<usize>,
        message: impl Fn(DataRow, usize) -> Message + Send + Sync,
    ) -> PgWireResult<usize> {
        cursor.check_not_failed().map_err(failure)?;
        let fields = Arc::new(fields);
        let sending = async {
            let (mut batches, mut sent) = (pin!(cursor.fetch(most.unwrap_or(usize::MAX))), 0);
            while let Some(batch) = batches.try_next().await.map_err(failure)? {
                for row in rows::encode(&fields, &batch)? {
                    wire.feed(message(row?, sent)).await?;
                    sent += 1;
                }
            }
            Ok(sent)
        };
        self.interruptible(sending).await.flatten().inspect_err(|_| cursor.fail())
    }

    /// Ends a simple query, or the messages up to a Sync.
    pub async fn end_cycle(&self, wire: &mut impl Wire, failed: bool) -> PgWireResult<()> {
        let status = self.settings.lock().transaction.status;
        match status {
            TransactionStatus::Idle => drop(self.end_transaction(!failed)),
            _ if failed => self.settings.lock().transaction.status = TransactionStatus::Error,
            _ => {}
        }
        self.warn_of_stale_regions(wire).await?;
        let changes = self.settings.lock().unreported();
        for (name, value) in changes {
            wire.feed(Message::ParameterStatus(ParameterStatus::new(name.into(), value))).await?;
        }
        let status = self.settings.lock().transaction.status;
        let _until_sent = self.in_cycle.lock().take();
        wire.send(Message::ReadyForQuery(ReadyForQuery::new(status))).await
    }

    async fn warn_of_stale_regions(&self, wire: &mut impl Wire) -> PgWireResult<()> {
        let read = self.settings.lock().newest_read.take();
        let stale = read.map(|view| self.server.engine.reader().lake.stale_regions_in(&view));
        let Some(stale) = stale.filter(|regions| !regions.is_empty()) else { return Ok(()) };
        let message = format!("the newest snapshot may lack recent writes in {}", stale.join(", "));
        wire.feed(Message::NoticeResponse((*error_info("WARNING", "01000", message)).into())).await
    }

    pub fn close_cursor(&self, name: &str) {
        self.cursors.lock().close(|it| it == name);
        self.statements.lock().close_portal(name);
    }

    fn end_transaction(&self, commit: bool) -> &'static str {
        let committed = self.settings.lock().transaction.end(commit);
        self.cursors.lock().end_transaction(committed);
        self.statements.lock().end_transaction();
        if committed { "COMMIT" } else { "ROLLBACK" }
    }

    fn command(&self, command: &ast::Statement) -> PgWireResult<&'static str> {
        use ast::Statement::*;
        Ok(match command {
            Commit { chain, .. } | Rollback { chain, savepoint: None } => {
                let repeatable = self.settings.lock().transaction.repeatable;
                let tag = self.end_transaction(matches!(command, Commit { .. }));
                if *chain {
                    self.settings.lock().begin(repeatable);
                }
                tag
            }
            Close { cursor: ast::CloseCursor::Specific { name } } => {
                self.close_cursor(&name.value);
                "CLOSE CURSOR"
            }
            Close { .. } => {
                self.cursors.lock().close(|_| true);
                "CLOSE CURSOR ALL"
            }
            Deallocate { name, .. } => {
                let is_all = name.value == "all";
                self.statements.lock().close(|it| is_all || it.eq_ignore_ascii_case(&name.value));
                if is_all { "DEALLOCATE ALL" } else { "DEALLOCATE" }
            }
            Discard { object_type: ast::DiscardObject::ALL } => {
                self.cursors.lock().close(|_| true);
                self.statements.lock().close(|_| true);
                self.settings.lock().reset_all();
                "DISCARD ALL"
            }
            Discard { .. } => "DISCARD",
            UNLISTEN { .. } => "UNLISTEN",
            _ => self.settings.lock().command(command).map_err(failure)?,
        })
    }

    fn is_in_transaction(&self) -> bool {
        self.settings.lock().transaction.status != TransactionStatus::Idle
    }

    fn login(&self) -> Result<&Login> {
        self.login.get().ok_or_else(|| Code::Unauthorized.error("send a token as the password"))
    }

    /// Gives up on `work` when the client cancels, or its time limit is up.
    pub async fn interruptible<T>(&self, work: impl Future<Output = T>) -> PgWireResult<T> {
        let cancelled = self.login().map_err(failure)?.cancel.start_query().await;
        let limit = self.settings.lock().statement_timeout();
        let why = tokio::select! {
            biased;
            Ok(()) = cancelled => "user request",
            () = tokio::time::sleep(limit.unwrap_or(Duration::MAX)) => "statement timeout",
            done = work => return Ok(done),
        };
        Err(error("57014", format!("canceling statement due to {why}")))
    }
}
