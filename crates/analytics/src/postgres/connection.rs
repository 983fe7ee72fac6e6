//! One client's statements, and the simple query protocol.

use super::catalog::{Catalog, ClientStatement};
use super::cursors::{Cursor, Cursors, rows_to_fetch};
use super::extended::Described;
use super::settings::{Settings, is_command};
use super::{Server, error_info, failure, rows};
use crate::sql::{AppAt, Planned, Planner};
use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, RecordBatch, StringArray};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::ParamValues;
use datafusion::sql::sqlparser::ast;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pgwire::api::portal::Format;
use pgwire::api::query::SimpleQueryHandler;
use pgwire::api::results::{Response, Tag};
use pgwire::api::{ConnectionGuard, ConnectionHandle};
use pgwire::error::{PgWireError, PgWireResult};
use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewater_model::{Code, Result};

pub struct Connection {
    pub server: Arc<Server>,
    pub login: OnceLock<Login>,
    pub settings: Mutex<Settings>,
    pub described: Mutex<Option<Described>>,
    pub cursors: Mutex<Cursors>,
    catalog: OnceLock<Result<Catalog>>,
}

pub struct Login {
    pub app: String,
    pub token: Option<String>,
    pub cancel: Arc<ConnectionHandle>,
    pub _registered: ConnectionGuard,
}

/// A statement whose columns are known, and that hasn't yet had any effect.
pub enum Ready {
    Command(Box<ast::Statement>),
    Setting(RecordBatch),
    Query(Box<Planned>),
    Declare { name: String, hold: bool, query: Box<Planned> },
    Fetch(Cursor, usize),
}

impl Ready {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Command(_) | Self::Declare { .. } => Arc::new(Schema::empty()),
            Self::Fetch(cursor, _) => cursor.schema.clone(),
            Self::Setting(row) => row.schema(),
            Self::Query(planned) => planned.schema.clone(),
        }
    }
}

impl Connection {
    pub fn new(server: Arc<Server>) -> Self {
        let (login, settings, described, cursors, catalog) = Default::default();
        Self { server, login, settings, described, cursors, catalog }
    }

    pub async fn prepare(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
    ) -> PgWireResult<Ready> {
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
                query: self.plan(&statement.of_cursor(), parameters).await?,
            }),
            Some(ast::Statement::Fetch { name, direction, .. }) => {
                let cursor = self.cursors.lock().get(&name.value).map_err(failure)?;
                Ok(Ready::Fetch(cursor, rows_to_fetch(direction).map_err(failure)?))
            }
            _ => self.plan(statement, parameters).await.map(Ready::Query),
        }
    }

    async fn plan(
        &self,
        statement: &ClientStatement,
        parameters: ParamValues,
    ) -> PgWireResult<Box<Planned>> {
        let planning = async { self.planner(statement).await?.plan(parameters).await };
        tokio::select! {
            planned = planning => planned.map(Box::new).map_err(failure),
            interruption = self.interruption()? => Err(interruption),
        }
    }

    pub async fn planner(&self, statement: &ClientStatement) -> Result<Planner> {
        let (login, engine) = (self.login()?, &self.server.engine);
        self.server.authority.verify(login.token.as_deref())?;
        let moment = self.settings.lock().moment();
        let app = AppAt::resolve(engine.reader(), &login.app, moment).await?;
        self.settings.lock().read(moment, &app.view);
        match statement.for_catalog(&app) {
            Some(statement) => {
                let catalog =
                    self.catalog.get_or_init(|| Catalog::new(engine.session(), &login.app));
                catalog.as_ref().map_err(Clone::clone)?.planner(app, statement)
            }
            None => Planner::new(engine.session(), app, statement.exact.clone()?),
        }
    }

    /// A query starts when its first row is asked for.
    pub fn execute(&self, ready: Ready, format: &Format) -> PgWireResult<Response> {
        let (schema, engine) = (ready.schema(), self.server.engine.clone());
        let (tag, batches) = match ready {
            Ready::Command(command) => return self.command(&command).map_err(failure),
            Ready::Declare { name, hold, query } => {
                self.cursors.lock().declare(name, hold, || engine.run(*query)).map_err(failure)?;
                return Ok(Response::Execution(Tag::new("DECLARE CURSOR")));
            }
            Ready::Setting(row) => ("SELECT", stream::iter([Ok(row)]).boxed()),
            Ready::Fetch(cursor, rows) => ("FETCH", cursor.fetch(rows).boxed()),
            Ready::Query(query) => {
                ("SELECT", async move { engine.run(*query) }.flatten_stream().boxed())
            }
        };
        let mut response =
            rows::response(rows::fields(&schema, format)?, self.interruptible(batches)?);
        response.set_command_tag(tag);
        Ok(Response::Query(response))
    }

    fn command(&self, command: &ast::Statement) -> Result<Response> {
        if let ast::Statement::Close { cursor } = command {
            self.cursors.lock().close(cursor);
            return Ok(Response::Execution(Tag::new("CLOSE CURSOR")));
        }
        let response = self.settings.lock().command(command)?;
        if matches!(response, Response::TransactionEnd(_)) {
            self.cursors.lock().end_transaction();
        }
        Ok(response)
    }

    fn interruptible(
        &self,
        batches: BoxStream<'static, Result<RecordBatch>>,
    ) -> PgWireResult<BoxStream<'static, PgWireResult<RecordBatch>>> {
        let running = (batches.map_err(failure), self.interruption()?.boxed());
        let batches = stream::try_unfold(running, async |(mut batches, mut interruption)| {
            tokio::select! {
                biased;
                interruption = &mut interruption => Err(interruption),
                batch = batches.try_next() => Ok(batch?.map(|it| (it, (batches, interruption)))),
            }
        });
        Ok(batches.boxed())
    }

    fn login(&self) -> Result<&Login> {
        self.login.get().ok_or_else(|| Code::Unauthorized.error("send a token as the password"))
    }

    /// Ends when the client cancels, or its time limit is up, counted from the first poll.
    fn interruption(&self) -> PgWireResult<impl Future<Output = PgWireError> + Send + use<>> {
        let cancel = self.login().map_err(failure)?.cancel.clone();
        let limit = self.settings.lock().statement_timeout();
        Ok(async move {
            let cancelled = async {
                // An error means only that a later statement has taken over the handle.
                if cancel.start_query().await.await.is_err() {
                    pending::<()>().await;
                }
            };
            let why = match tokio::time::timeout(limit.unwrap_or(Duration::MAX), cancelled).await {
                Ok(()) => "canceling statement due to user request",
                Err(_) => "canceling statement due to statement timeout",
            };
            PgWireError::UserError(error_info("ERROR", "57014", why.into()))
        })
    }
}

#[async_trait]
impl SimpleQueryHandler for Connection {
    async fn do_query<C: Send>(&self, _: &mut C, sql: &str) -> PgWireResult<Vec<Response>> {
        let mut responses = Vec::new();
        for statement in ClientStatement::parse_all(sql).map_err(failure)? {
            let ready = self.prepare(&statement, ParamValues::List(Vec::new())).await;
            match ready.and_then(|ready| self.execute(ready, &Format::UnifiedText)) {
                Ok(response) => responses.push(response),
                Err(error) => {
                    responses.push(Response::Error(Box::new(error.into())));
                    break;
                }
            }
        }
        if responses.is_empty() {
            responses.push(Response::EmptyQuery);
        }
        Ok(responses)
    }
}
