//! The simple query protocol. Each statement is answered before the next begins, and the first
//! error ends the message.

use super::connection::{Connection, Outcome, Purpose, Wire};
use super::reading::ClientStatement;
use super::{failure, rows, told};
use async_trait::async_trait;
use datafusion::common::ParamValues;
use futures::{Sink, SinkExt};
use pgwire::api::portal::Format;
use pgwire::api::query::SimpleQueryHandler;
use pgwire::api::results::Response;
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::response::EmptyQueryResponse;
use pgwire::messages::simplequery::Query;

#[async_trait]
impl SimpleQueryHandler for Connection {
    async fn on_query<C>(&self, client: &mut C, query: Query) -> PgWireResult<()>
    where
        C: Sink<Message> + Unpin + Send,
        PgWireError: From<C::Error>,
    {
        let wire = &mut client.sink_map_err(PgWireError::from);
        self.statements.lock().forget_unnamed();
        let outcome = self.answer_all(wire, &query.query).await;
        let failed = outcome.is_err();
        if let Err(error) = outcome {
            wire.feed(Message::ErrorResponse(ErrorInfo::from(error).into())).await?;
        }
        self.end_cycle(wire, failed).await
    }

    async fn do_query<C>(&self, _: &mut C, _: &str) -> PgWireResult<Vec<Response>> {
        unreachable!("on_query sends the replies itself")
    }
}

impl Connection {
    async fn answer_all(&self, wire: &mut impl Wire, sql: &str) -> PgWireResult<()> {
        let statements = ClientStatement::parse_all(sql).map_err(failure)?;
        if statements.is_empty() {
            return wire.feed(Message::EmptyQueryResponse(EmptyQueryResponse::new())).await;
        }
        self.signs.lock().note(sql);
        for statement in statements {
            let ready = self
                .prepare_for(&statement, ParamValues::List(Vec::new()), Purpose::Simple)
                .await?;
            let format =
                if ready.is_binary() { Format::UnifiedBinary } else { Format::UnifiedText };
            let fields = ready.fields(&format)?;
            let description = rows::description(&fields);
            if let Some(ast) = statement.ast() {
                self.described.lock().note(ast, told::columns_in(&fields));
            }
            match self.start(ready)? {
                Outcome::Done(tag) => wire.feed(rows::completion(tag, None)).await?,
                Outcome::Copy(cursor, copy) => self.copy_rows(wire, &cursor, &copy).await?,
                Outcome::Rows(cursor) => {
                    wire.feed(description).await?;
                    self.send_rows(wire, &cursor, &format, None).await?;
                }
            }
        }
        Ok(())
    }
}
