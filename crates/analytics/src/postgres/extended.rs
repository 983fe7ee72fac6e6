//! The extended query protocol: prepared statements with parameters.
//!
//! A statement is planned each time it runs, at the moment that the connection has then. Columns
//! can change between moments, so one whose client was told of others fails, as in Postgres.
//!
//! pgwire's own handlers aren't used: they gather a portal's rows in memory before sending any.

use super::connection::{Connection, Outcome, Ready, Wire};
use super::parameters::Placeholders;
use super::reading::ClientStatement;
use super::statements::{Portal, Prepared, Stage};
use super::{error, failure, rows, told, values};
use crate::memory::claim_bytes;
use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::portal::{self, Format};
use pgwire::api::query::ExtendedQueryHandler;
use pgwire::api::results::{FieldInfo, Response};
use pgwire::api::stmt::{NoopQueryParser, StoredStatement};
use pgwire::api::{ClientInfo, PgWireConnectionState, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{self as asked, *};
use pgwire::messages::response::EmptyQueryResponse;
use std::marker::Sync;
use std::sync::Arc;

/// What a statement's tree keeps for each word, value and sign, and for each parameter.
const KEPT_BYTES_A_TOKEN: usize = 250;

#[async_trait]
impl ExtendedQueryHandler for Connection {
    type Statement = String;
    type QueryParser = NoopQueryParser;

    fn query_parser(&self) -> Arc<NoopQueryParser> {
        Arc::new(NoopQueryParser)
    }

    async fn on_parse<C>(&self, client: &mut C, message: Parse) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        self.parse(message)?;
        Ok(client.feed(Message::ParseComplete(ParseComplete::new())).await?)
    }

    async fn on_bind<C>(&self, client: &mut C, message: Bind) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        self.outside_cycle(self.bind(message)).await?;
        Ok(client.feed(Message::BindComplete(BindComplete::new())).await?)
    }

    async fn on_describe<C>(&self, client: &mut C, message: Describe) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        let name = message.name.unwrap_or_default();
        let fields = match message.target_type {
            TARGET_TYPE_BYTE_PORTAL => self.describe_portal(&name).await?,
            TARGET_TYPE_BYTE_STATEMENT => {
                let (types, fields) = self.outside_cycle(self.describe_statement(&name)).await?;
                let types = ParameterDescription::new(types.iter().map(Type::oid).collect());
                client.feed(Message::ParameterDescription(types)).await?;
                fields
            }
            other => return Err(PgWireError::InvalidTargetType(other)),
        };
        let nothing = Message::NoData(NoData::new());
        Ok(client
            .feed(if fields.is_empty() { nothing } else { rows::description(&fields) })
            .await?)
    }

    async fn on_execute<C>(&self, client: &mut C, message: Execute) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        self.begin_cycle()?;
        let most = usize::try_from(message.max_rows).ok().filter(|rows| *rows > 0);
        let wire = &mut client.sink_map_err(PgWireError::from);
        self.execute(wire, &message.name.unwrap_or_default(), most).await
    }

    async fn on_close<C>(&self, client: &mut C, message: Close) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        let name = message.name.unwrap_or_default();
        match message.target_type {
            TARGET_TYPE_BYTE_STATEMENT => self.statements.lock().close(|it| it == name),
            TARGET_TYPE_BYTE_PORTAL => self.close_cursor(&name),
            other => return Err(PgWireError::InvalidTargetType(other)),
        }
        Ok(client.feed(Message::CloseComplete(CloseComplete::new())).await?)
    }

    async fn on_sync<C>(&self, client: &mut C, _: asked::Sync) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<Message> + Unpin + Send + Sync,
        PgWireError: From<C::Error>,
    {
        let failed = matches!(client.state(), PgWireConnectionState::AwaitingSync);
        self.end_cycle(&mut client.sink_map_err(PgWireError::from), failed).await
    }

    async fn do_query<C>(
        &self,
        _: &mut C,
        _: &portal::Portal<String>,
        _: usize,
    ) -> PgWireResult<Response> {
        unreachable!("on_execute sends the replies itself")
    }
}

impl Connection {
    fn parse(&self, message: Parse) -> PgWireResult<()> {
        let mut statements = ClientStatement::parse_all(&message.query).map_err(failure)?;
        if statements.len() > 1 {
            return Err(error("42601", "prepare one statement at a time".into()));
        }
        let mut statement = statements.pop();
        let ast = statement.as_ref().and_then(ClientStatement::ast);
        let placeholders = ast.map(Placeholders::of).unwrap_or_default();
        if let Some(Ok(exact)) = statement.as_mut().map(|it| &mut it.exact) {
            placeholders.bind_early(&mut exact.ast);
        }
        let known = |oid: &u32| Type::from_oid(*oid).filter(|it| *it != Type::UNKNOWN);
        let mut declared: Vec<_> = message.type_oids.iter().map(known).collect();
        declared.resize(declared.len().max(placeholders.count), None);
        let exact = statement.as_ref().and_then(|it| it.exact.as_ref().ok());
        let tokens = exact.map_or(message.query.len() / 2, |it| it.words.tokens) + declared.len();
        let bytes = 2 * message.query.len() + tokens * KEPT_BYTES_A_TOKEN;
        let name = message.name.unwrap_or_default();
        let prepared = Prepared {
            _memory: Some(claim_bytes(bytes + name.len()).map_err(failure)?),
            statement,
            placeholders,
            declared: StoredStatement::new(String::new(), (), declared).into(),
            parameter_types: None.into(),
            beside_fractions: Default::default(),
            columns: None.into(),
        };
        self.statements.lock().add(name, prepared)
    }

    async fn bind(&self, message: Bind) -> PgWireResult<()> {
        let name = message.statement_name.as_deref().unwrap_or_default();
        let prepared = self.statements.lock().get(name)?;
        let needed = prepared.declared.parameter_types.len();
        let (given, formats) = (message.parameters.len(), message.parameter_format_codes.len());
        if given != needed || (formats > 1 && formats != given) {
            return Err(error(
                "08P01",
                format!("the statement has {needed} parameters, not {given} in {formats} formats"),
            ));
        }
        let bytes: usize = message.parameters.iter().flatten().map(|value| value.len()).sum();
        let bytes = bytes + message.portal_name.as_ref().map_or(0, String::len);
        let _memory = Some(claim_bytes(2 * bytes + given * KEPT_BYTES_A_TOKEN).map_err(failure)?);
        let bound = portal::Portal::try_new(&message, prepared.declared.clone())?;
        let types = self.bound_types(&prepared, &bound.parameter_format).await?;
        let stage = Stage::Bound(values::of(&bound, &types, &prepared)?).into();
        let portal = Portal { prepared, format: bound.result_column_format, stage, _memory };
        self.statements.lock().add_portal(message.portal_name.unwrap_or_default(), portal)
    }

    /// A binary value doesn't show its type. A client that declares none goes by a description, which
    /// may have been of an earlier `Parse`, even on another connection.
    async fn bound_types(&self, prepared: &Prepared, format: &Format) -> PgWireResult<Vec<Type>> {
        if let Some(told) = prepared.parameter_types.lock().clone() {
            return Ok(told);
        }
        let or_default = |(place, of): (usize, &Option<Type>)| {
            of.clone().unwrap_or_else(|| prepared.placeholders.default_type(place))
        };
        let declared = &prepared.declared.parameter_types;
        let mut types = Vec::from_iter(declared.iter().enumerate().map(or_default));
        let is_unread = |place: &usize| declared[*place].is_none() && format.is_binary(*place);
        let unread = Vec::from_iter((0..types.len()).filter(is_unread));
        let Some(statement) = prepared.statement.as_ref().filter(|_| !unread.is_empty()) else {
            return Ok(types);
        };
        let described = self.parameter_types(prepared, statement).await?;
        unread.into_iter().for_each(|place| types[place] = described[place].clone());
        // If it can't be planned, running it will say why.
        if prepared.columns.lock().is_none()
            && let Ok(ready) = self.with_examples(prepared, statement, &described).await
        {
            prepared.tell(&ready, &Format::UnifiedText)?;
        }
        Ok(types)
    }

    /// Plans the statement before it has its values.
    async fn with_examples(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
        types: &[Type],
    ) -> PgWireResult<Ready> {
        let examples = prepared.examples(types);
        let mut ready = self.prepare(statement, examples.clone().into()).await?;
        if let Ready::Query(query) = &mut ready {
            self.widen_results(statement, query, types, examples).await?;
        }
        Ok(ready)
    }

    async fn describe_statement(&self, name: &str) -> PgWireResult<(Vec<Type>, Vec<FieldInfo>)> {
        let prepared = self.statements.lock().get(name)?;
        let Some(statement) = &prepared.statement else { return Ok(Default::default()) };
        let types = self.parameter_types(&prepared, statement).await?;
        *prepared.parameter_types.lock() = Some(types.clone());
        let ready = self.with_examples(&prepared, statement, &types).await?;
        let fields = prepared.tell(&ready, &Format::UnifiedText)?;
        self.note_described(&prepared, &fields);
        Ok((types, fields))
    }

    fn note_described(&self, prepared: &Prepared, fields: &[FieldInfo]) {
        if let Some(ast) = prepared.statement.as_ref().and_then(|it| it.ast()) {
            self.described.lock().note(ast, told::columns_in(fields));
        }
    }

    async fn describe_portal(&self, name: &str) -> PgWireResult<Vec<FieldInfo>> {
        let portal = self.portal(name)?;
        let mut stage = portal.stage.lock().await;
        self.plan_portal(&portal, &mut stage).await?;
        match &*stage {
            Stage::Planned(ready) => {
                let fields = portal.prepared.tell(ready, &portal.format)?;
                self.note_described(&portal.prepared, &fields);
                Ok(fields)
            }
            Stage::Running(cursor) => rows::fields(&cursor.schema, &portal.format),
            Stage::Bound(_) | Stage::Spent => Ok(Vec::new()),
        }
    }

    async fn execute(
        &self,
        wire: &mut impl Wire,
        name: &str,
        most: Option<usize>,
    ) -> PgWireResult<()> {
        let portal = self.portal(name)?;
        let mut stage = portal.stage.lock().await;
        self.plan_portal(&portal, &mut stage).await?;
        let cursor = match std::mem::replace(&mut *stage, Stage::Spent) {
            Stage::Running(cursor) => self.check_not_failed(None).map(|()| cursor)?,
            Stage::Planned(mut ready) => {
                portal.prepared.send_as_told(&mut ready)?;
                match self.start(ready)? {
                    Outcome::Done(tag) => return wire.feed(rows::completion(tag, None)).await,
                    Outcome::Copy(rows, copy) => return self.copy_rows(wire, &rows, &copy).await,
                    Outcome::Rows(cursor) => cursor,
                }
            }
            _ if portal.prepared.statement.is_none() => {
                return wire.feed(Message::EmptyQueryResponse(EmptyQueryResponse::new())).await;
            }
            _ => return Err(error("55000", format!("portal {name:?} has run: bind it again"))),
        };
        self.send_rows(wire, &cursor, &portal.format, most).await?;
        *stage = Stage::Running(cursor);
        Ok(())
    }

    async fn plan_portal(&self, portal: &Portal, stage: &mut Stage) -> PgWireResult<()> {
        if let (Stage::Bound(values), Some(statement)) = (&*stage, &portal.prepared.statement) {
            let values = self.with_types(&portal.prepared, statement, values).await?;
            *stage = Stage::Planned(self.prepare(statement, values).await?);
        }
        Ok(())
    }

    /// To the protocol, a cursor is a portal too.
    fn portal(&self, name: &str) -> PgWireResult<Arc<Portal>> {
        let Ok(cursor) = self.cursors.lock().get(name) else {
            return self.statements.lock().portal(name);
        };
        let (placeholders, declared, parameter_types, beside_fractions, columns, _memory) =
            Default::default();
        let prepared = Prepared {
            statement: None,
            placeholders,
            declared,
            parameter_types,
            beside_fractions,
            columns,
            _memory,
        };
        let format = if cursor.is_binary { Format::UnifiedBinary } else { Format::UnifiedText };
        let stage = Stage::Running(cursor).into();
        Ok(Arc::new(Portal { prepared: prepared.into(), format, stage, _memory: None }))
    }
}

impl Prepared {
    fn tell(&self, ready: &Ready, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
        let fields = ready.fields(format)?;
        *self.columns.lock() = Some(told::columns_in(&fields));
        Ok(fields)
    }

    fn send_as_told(&self, ready: &mut Ready) -> PgWireResult<()> {
        let Some(told) = &*self.columns.lock() else { return Ok(()) };
        if let Ready::Query(query) = ready {
            query.keep_numbers(told)?;
        }
        let is_as_told = *told == told::columns_in(&ready.fields(&Format::UnifiedText)?);
        if is_as_told { Ok(()) } else { Err(told::stale()) }
    }
}
