//! Hrana over HTTP. One HTTP request becomes one [`SqlRequest`], so it is applied wholly or not at
//! all, and one that breaks the protocol anywhere is refused before any of it runs.

use crate::baton::{Batons, Stream};
use crate::commands::Expansion;
use crate::cursor::Cursor;
use crate::read::{self, RequestKind, malformed, required};
use crate::write::{self, Encode};
use serde::Deserialize;
use std::io::{self, Write};
use std::mem::take;
use tidewater_model::sql::{Command, Output, Session, SqlError, SqlRequest};
use tidewater_model::{Code, DbId, Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// `v2/pipeline` and `v3/pipeline`
    Pipeline,
    /// `v3/cursor`
    Cursor,
    /// `v1/execute`
    Execute,
    /// `v1/batch`
    Batch,
}

#[derive(Deserialize)]
struct Body {
    baton: Option<String>,
    requests: Option<Vec<read::Request>>,
    batch: Option<read::Batch>,
    stmt: Option<read::Stmt>,
}

/// What must be remembered of a request until its results come.
pub struct Exchange {
    endpoint: Endpoint,
    stream: Stream,
    /// For each of a pipeline's requests, the type of its response if it needs no command.
    answered: Vec<Option<&'static str>>,
    resumed: bool,
    close: bool,
}

/// Reads a request. `binding` describes where it was sent, and is only called for a baton.
pub fn parse(
    endpoint: Endpoint,
    json: &[u8],
    batons: &Batons,
    binding: impl FnOnce() -> String,
) -> Result<(SqlRequest, Exchange)> {
    let body: Body = read::parse(json)?;
    let stream = body.baton.as_ref().map(|baton| batons.open(baton, &binding())).transpose()?;
    let mut exchange = Exchange {
        endpoint,
        resumed: stream.is_some(),
        stream: stream.unwrap_or_default(),
        answered: Vec::new(),
        close: matches!(endpoint, Endpoint::Execute | Endpoint::Batch),
    };
    let (mut expansion, stored) = (Expansion::default(), &exchange.stream.stored);
    let commands = match endpoint {
        Endpoint::Pipeline => exchange.read_pipeline(required(body.requests, "requests")?)?,
        Endpoint::Execute => {
            vec![Command::Execute(expansion.statement(required(body.stmt, "stmt")?, stored)?)]
        }
        Endpoint::Cursor | Endpoint::Batch => {
            vec![expansion.batch(required(body.batch, "batch")?, stored)?]
        }
    };
    let (session, close) = (exchange.stream.session.clone(), exchange.close);
    Ok((SqlRequest { commands, session, close, ..SqlRequest::default() }, exchange))
}

impl Exchange {
    fn read_pipeline(&mut self, requests: Vec<read::Request>) -> Result<Vec<Command>> {
        let mut expansion = Expansion::default();
        let mut commands = Vec::with_capacity(requests.len());
        let stored = &mut self.stream.stored;
        for request in requests {
            if self.close {
                return Err(malformed("`close` must be the last request of a stream"));
            }
            self.answered.push(match request.kind {
                RequestKind::StoreSql => stored.store(request).map(|()| Some("store_sql"))?,
                RequestKind::CloseSql => stored.close(&request).map(|()| Some("close_sql"))?,
                RequestKind::Close => {
                    self.close = true;
                    Some("close")
                }
                _ => {
                    commands.push(expansion.command(request, stored)?);
                    None
                }
            });
        }
        Ok(commands)
    }

    /// The database that the request's baton was given out for.
    pub fn database(&self) -> Option<DbId> {
        self.stream.db
    }

    /// Whether the reply has a baton, and so a next request that could be steered elsewhere.
    pub fn stays_open(&self) -> bool {
        !self.close
    }

    /// Whether the request only tends a stream that the database keeps nothing for.
    pub fn needs_no_database(&self) -> bool {
        self.endpoint == Endpoint::Pipeline
            && self.resumed
            && self.stream.session.transaction.is_none()
            && self.answered.iter().all(Option::is_some)
    }

    /// Takes in what the database answered.
    pub fn advance(&mut self, db: Option<DbId>, session: Session) {
        self.stream.db = db;
        self.stream.session = session;
    }

    /// The results for a request that was refused whole, if that is an error of the kind that
    /// clients expect inside a reply. Any other is for the HTTP status to tell.
    pub fn refused(&self, error: Error) -> Result<Vec<Result<Output, SqlError>>> {
        if !matches!(error.code, Code::SchemaLocked | Code::ReadOnly | Code::BufferFull) {
            return Err(error);
        }
        let commands = self.answered.iter().filter(|answer| answer.is_none()).count();
        Ok(vec![Err(error.into()); commands.max(1)])
    }

    /// Fails only on `v1`, whose replies have no room for an error.
    pub fn reply(
        mut self,
        results: Vec<Result<Output, SqlError>>,
        base_url: Option<String>,
        batons: &Batons,
        binding: impl FnOnce() -> String,
    ) -> Result<Reply, SqlError> {
        if let (Endpoint::Execute | Endpoint::Batch, [Err(error)]) = (self.endpoint, &*results) {
            return Err(error.clone());
        }
        self.stream.serial = self.stream.serial.wrapping_add(1);
        let baton = self.stays_open().then(|| batons.seal(&self.stream, &binding()));
        Ok(Reply { endpoint: self.endpoint, answered: self.answered, results, baton, base_url })
    }
}

pub struct Reply {
    endpoint: Endpoint,
    answered: Vec<Option<&'static str>>,
    results: Vec<Result<Output, SqlError>>,
    baton: Option<String>,
    base_url: Option<String>,
}

impl Encode for Reply {
    fn weight(&self) -> usize {
        self.results.iter().map(write::weight).sum()
    }

    fn encode(self, out: &mut impl Write) -> io::Result<()> {
        match self.endpoint {
            Endpoint::Pipeline => self.write_pipeline(out),
            Endpoint::Cursor => self.write_cursor(out),
            Endpoint::Execute | Endpoint::Batch => {
                out.write_all(br#"{"result":"#)?;
                self.results.iter().flatten().try_for_each(|output| write::result(out, output))?;
                out.write_all(b"}")
            }
        }
    }
}

impl Reply {
    fn write_pipeline<W: Write>(&self, out: &mut W) -> io::Result<()> {
        self.write_stream_fields(out)?;
        out.write_all(br#","results":"#)?;
        let mut results = self.results.iter();
        write::array(out, &self.answered, |out, answer| {
            const OK: &[u8] = br#"{"type":"ok","response":"#;
            match answer.ok_or_else(|| results.next().expect("a result for each command")) {
                Ok(kind) => out.write_all(OK).and_then(|()| write::bare_response(out, kind))?,
                Err(Ok(output)) => out.write_all(OK).and_then(|()| write::response(out, output))?,
                Err(Err(error)) => {
                    out.write_all(br#"{"type":"error","error":"#)?;
                    write::error(out, error)?;
                }
            }
            out.write_all(b"}")
        })?;
        out.write_all(b"}")
    }

    fn write_cursor(mut self, out: &mut impl Write) -> io::Result<()> {
        self.write_stream_fields(out)?;
        out.write_all(b"}\n")?;
        for entry in take(&mut self.results).into_iter().flat_map(Cursor::new) {
            entry.write(out)?;
            out.write_all(b"\n")?;
        }
        Ok(())
    }

    fn write_stream_fields(&self, out: &mut impl Write) -> io::Result<()> {
        out.write_all(br#"{"baton":"#)?;
        write::json(out, &self.baton)?;
        out.write_all(br#","base_url":"#)?;
        write::json(out, &self.base_url)
    }
}
