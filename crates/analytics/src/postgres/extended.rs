//! The extended query protocol: prepared statements with parameters.
//!
//! A statement is planned each time it runs, at the moment that the connection has then. Columns
//! can change between moments, so one whose client was told other types fails, as in Postgres.

use super::catalog::ClientStatement;
use super::connection::{Connection, Ready};
use super::{error_info, failure, rows};
use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use arrow_pg::datatypes::into_pg_type;
use async_trait::async_trait;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ParamValues, ScalarValue};
use datafusion::sql::sqlparser::ast;
use futures::Sink;
use parking_lot::Mutex;
use pgwire::api::portal::{Format, Portal};
use pgwire::api::query::{ExtendedQueryHandler, send_describe_response};
use pgwire::api::results::*;
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::api::store::PortalStore;
use pgwire::api::{ClientInfo, ClientPortalStore, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::extendedquery::{Describe, TARGET_TYPE_BYTE_PORTAL};
use std::fmt::Debug;
use std::sync::{Arc, Weak};
use tidewater_model::Code;

#[derive(Debug)]
pub struct Prepared {
    statement: ClientStatement,
    /// What the client was last told.
    parameter_types: Mutex<Vec<Type>>,
    result_types: Mutex<Option<Vec<Type>>>,
}

/// The portal that was last described, so that it runs with the plan that was described.
pub struct Described {
    portal: Weak<dyn Send + Sync>,
    ready: Ready,
}

pub struct Parser;

#[async_trait]
impl QueryParser for Parser {
    type Statement = Arc<Prepared>;

    async fn parse_sql<C: Sync>(
        &self,
        _: &C,
        sql: &str,
        _: &[Option<Type>],
    ) -> PgWireResult<Option<Arc<Prepared>>> {
        let mut statements = ClientStatement::parse_all(sql).map_err(failure)?;
        if statements.len() > 1 {
            return Err(failure(Code::BadRequest.error("prepare one statement at a time")));
        }
        let (parameter_types, result_types) = Default::default();
        let prepared = |statement| Arc::new(Prepared { statement, parameter_types, result_types });
        Ok(statements.pop().map(prepared))
    }

    /// Describing takes a moment of the lake, so [`Connection`] does it in place of these two.
    fn get_parameter_types(&self, prepared: &Arc<Prepared>) -> PgWireResult<Vec<Type>> {
        Ok(prepared.parameter_types.lock().clone())
    }

    fn get_result_schema(
        &self,
        _: &Arc<Prepared>,
        _: Option<&Format>,
    ) -> PgWireResult<Vec<FieldInfo>> {
        Ok(Vec::new())
    }
}

#[async_trait]
impl ExtendedQueryHandler for Connection {
    type Statement = Arc<Prepared>;
    type QueryParser = Parser;

    fn query_parser(&self) -> Arc<Parser> {
        Arc::new(Parser)
    }

    /// To the protocol, a cursor is a portal too.
    async fn on_describe<C>(&self, client: &mut C, message: Describe) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Arc<Prepared>>,
        C::Error: Debug,
        PgWireError: From<<C as Sink<PgWireBackendMessage>>::Error>,
    {
        let name =
            message.name.as_deref().filter(|_| message.target_type == TARGET_TYPE_BYTE_PORTAL);
        let Some(cursor) = name.and_then(|name| self.cursors.lock().get(name).ok()) else {
            return self._on_describe(client, message).await;
        };
        let fields = rows::fields(&cursor.schema, &Format::UnifiedText)?;
        send_describe_response(client, &DescribePortalResponse::new(fields)).await
    }

    async fn do_describe_statement<C: Send>(
        &self,
        _: &mut C,
        stored: &StoredStatement<Arc<Prepared>>,
    ) -> PgWireResult<DescribeStatementResponse> {
        let prepared = &stored.statement;
        let types = self.parameter_types(stored).await?;
        prepared.parameter_types.lock().clone_from(&types);
        let examples: Vec<_> = types.iter().map(example_of).collect();
        let ready = self.prepare(&prepared.statement, examples.into()).await?;
        Ok(DescribeStatementResponse::new(types, prepared.tell(&ready, &Format::UnifiedText)?))
    }

    async fn do_describe_portal<C: Send>(
        &self,
        _: &mut C,
        portal: &Portal<Arc<Prepared>>,
    ) -> PgWireResult<DescribePortalResponse> {
        let prepared = &portal.statement.statement;
        let ready = self.prepare(&prepared.statement, parameters(portal)?).await?;
        let fields = prepared.tell(&ready, &portal.result_column_format)?;
        *self.described.lock() =
            Some(Described { portal: Arc::downgrade(&portal.state) as _, ready });
        Ok(DescribePortalResponse::new(fields))
    }

    async fn do_query<C: Send>(
        &self,
        _: &mut C,
        portal: &Portal<Arc<Prepared>>,
        _max_rows: usize,
    ) -> PgWireResult<Response> {
        let prepared = &portal.statement.statement;
        let is_this =
            |it: &Described| std::ptr::addr_eq(it.portal.as_ptr(), Arc::as_ptr(&portal.state));
        let described = self.described.lock().take().filter(is_this);
        let ready = match described {
            Some(described) => described.ready,
            None => self.prepare(&prepared.statement, parameters(portal)?).await?,
        };
        let types = types_of(&rows::fields(&ready.schema(), &Format::UnifiedText)?);
        if prepared.result_types.lock().as_ref().is_some_and(|told| *told != types) {
            // Drivers know these words, and prepare the statement again.
            let mut stale =
                error_info("ERROR", "0A000", "cached plan must not change result type".into());
            stale.routine = Some("RevalidateCachedQuery".into());
            return Err(PgWireError::UserError(stale));
        }
        self.execute(ready, &portal.result_column_format)
    }
}

impl Connection {
    /// What the client declared, or else what the statement shows, or else text.
    async fn parameter_types(
        &self,
        stored: &StoredStatement<Arc<Prepared>>,
    ) -> PgWireResult<Vec<Type>> {
        let statement = &stored.statement.statement;
        let shown = match statement.ast() {
            Some(ast::Statement::Query(_)) => {
                let types = async { self.planner(statement).await?.parameter_types().await };
                types.await.map_err(failure)?
            }
            _ => Vec::new(),
        };
        let type_of = |place: usize| {
            let declared = stored.parameter_types.get(place).cloned().flatten();
            let shown = shown.get(place).and_then(|it| into_pg_type(it.as_ref()?).ok());
            declared.into_iter().chain(shown).find(|it| *it != Type::UNKNOWN).unwrap_or(Type::TEXT)
        };
        Ok((0..shown.len().max(stored.parameter_types.len())).map(type_of).collect())
    }
}

impl Prepared {
    fn tell(&self, ready: &Ready, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
        let fields = rows::fields(&ready.schema(), format)?;
        *self.result_types.lock() = Some(types_of(&fields));
        Ok(fields)
    }
}

fn types_of(fields: &[FieldInfo]) -> Vec<Type> {
    fields.iter().map(|field| field.datatype().clone()).collect()
}

/// Each value keeps the type that it was sent in: fitting it to its column would cut 1.5 to 1.
fn parameters(portal: &Portal<Arc<Prepared>>) -> PgWireResult<ParamValues> {
    let told = portal.statement.statement.parameter_types.lock().clone();
    let told: Vec<_> = told.iter().map(Some).collect();
    let declared = &portal.statement.parameter_types;
    let wide = |it: &Option<Type>| (*it == Some(Type::NUMERIC)).then_some(&DataType::Float64);
    let wide: Vec<_> = declared.iter().map(wide).collect();
    Ok(match deserialize_parameters_with_server_types(portal, &wide, &told)? {
        ParamValues::List(values) => {
            let values: Vec<_> = values.into_iter().map(|it| widened(it.into_inner().0)).collect();
            values.into()
        }
        named => named,
    })
}

/// Drivers send a number in the smallest type that fits it. Sums of such would overflow.
fn widened(value: ScalarValue) -> ScalarValue {
    match value {
        ScalarValue::Int16(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Int32(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Float32(x) => ScalarValue::Float64(x.map(f64::from)),
        other => other,
    }
}

/// A NULL of the type, with which to find a statement's columns before it has its parameters.
fn example_of(data_type: &Type) -> ScalarValue {
    match *data_type {
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => ScalarValue::Int64(None),
        Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => ScalarValue::Float64(None),
        Type::TEXT | Type::VARCHAR => ScalarValue::Utf8(None),
        Type::BOOL => ScalarValue::Boolean(None),
        Type::BYTEA => ScalarValue::Binary(None),
        _ => ScalarValue::Null,
    }
}
