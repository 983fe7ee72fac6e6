//! Hrana over HTTP. One HTTP request becomes one [`SqlRequest`], so it is applied wholly or not at
//! all, and one that breaks the protocol anywhere is refused before any of it runs.
//!
//! An HTTP error ends a stream, and some clients then send the rest of its transaction on a new one,
//! where each statement commits. So a request that names a transaction fails inside its reply.

use crate::Ending;
use crate::baton::{Batons, Stream};
use crate::commands::Expansion;
use crate::confined::{self, Shape, UnreadScript, Watched};
use crate::cursor::Cursor;
use crate::in_vain::InVain;
use crate::mark::{Mark, drivers_sql, has_drivers_fields, is_drivers_batch, may_need_mark};
use crate::read::{self, RequestKind, malformed, required};
use crate::salvage::salvage;
use crate::standing::{NEVER_OPEN, Outline, Results, Sent, Standing};
use crate::stray;
use crate::write::{self, Encode};
use serde::Deserialize;
use std::io::{self, Write};
use std::mem::take;
use tidewater_model::sql::{
    Command, Condition, Output, Session, SqlError, SqlRequest, Statement, Step,
};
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
    sent: Sent,
    resumed: bool,
    close: bool,
    in_vain: Option<InVain>,
    /// Whether the first command is one that the client didn't send.
    has_prelude: bool,
    /// Whether it goes on with a transaction that an earlier request began.
    extends_transaction: bool,
    /// Whether it is a script that was not run, because its client is astray.
    is_stray_script: bool,
    /// Set for a script of a client that is [confined](crate::confined).
    watched: Option<Watched>,
    /// Whether it is a `BEGIN` that was refused, in a way that the client may have hidden.
    is_refused_begin: bool,
    /// Whether it is a cursor that starts outside any transaction.
    is_free_cursor: bool,
    /// That of the URL that the request came to.
    mark: Option<Mark>,
    /// Whether the client needs a [`Mark`] while it has a transaction or pragmas.
    forgets: bool,
    /// Whether it has a batch with the fields that that client writes.
    has_drivers_fields: bool,
    base_url: Option<String>,
    /// By how much stored SQL and arguments have made the request larger than its body.
    pub copied_bytes: usize,
}

/// What an argument counts for at least. A body is counted three times, and a value is held twice.
const ARGUMENT_BYTES: usize = size_of::<tidewater_model::Value>() * 3 / 4;

/// A request that was not read, as its stored SQL comes to this many bytes.
#[derive(Debug, PartialEq)]
pub struct Expands(pub usize);

pub type Parsed = Result<(SqlRequest, Exchange)>;

/// Reads a request. `binding` describes where it was sent, and is only called for a baton.
pub fn parse(
    endpoint: Endpoint,
    json: &[u8],
    mark: Option<Mark>,
    batons: &Batons,
    binding: impl FnOnce() -> String,
) -> Parsed {
    expand(&mut Expansion::default(), (endpoint, json), mark, batons, binding)
}

/// As [`parse`], but it copies little more than `most_bytes` of stored SQL.
pub fn parse_within(
    most_bytes: usize,
    request: (Endpoint, &[u8]),
    mark: Option<Mark>,
    batons: &Batons,
    binding: impl FnOnce() -> String,
) -> Result<Parsed, Expands> {
    let mut expansion = Expansion::default();
    expansion.most_copied_bytes = Some(most_bytes);
    match expand(&mut expansion, request, mark, batons, binding) {
        Ok(_) if expansion.is_only_measured() => Err(Expands(expansion.copied_bytes)),
        parsed => Ok(parsed),
    }
}

fn expand(
    expansion: &mut Expansion,
    (endpoint, json): (Endpoint, &[u8]),
    mark: Option<Mark>,
    batons: &Batons,
    binding: impl FnOnce() -> String,
) -> Parsed {
    let body: Body = read::parse(json)?;
    let stream = body.baton.as_ref().map(|baton| batons.open(baton, &binding())).transpose()?;
    let mut exchange = Exchange::new(endpoint, stream);
    let stored = &exchange.stream.stored;
    let commands = match endpoint {
        Endpoint::Pipeline => {
            exchange.read_pipeline(required(body.requests, "requests")?, expansion)?
        }
        Endpoint::Execute => {
            vec![Command::Execute(expansion.statement(required(body.stmt, "stmt")?, stored)?)]
        }
        Endpoint::Cursor | Endpoint::Batch => {
            vec![expansion.batch(required(body.batch, "batch")?, stored)?]
        }
    };
    let (request, mut exchange) = exchange.start(commands, expansion, mark);
    exchange.copied_bytes += (expansion.arguments * ARGUMENT_BYTES).saturating_sub(json.len());
    Ok((request, exchange))
}

/// The pipeline that `@libsql/client` sends for `execute`, or for `batch` if there is a `begin`, so that a
/// key matches whichever way it is sent. No [`Exchange::reply`] follows.
pub fn of_statements(
    begin: Option<&str>,
    statements: impl ExactSizeIterator<Item = Statement>,
) -> Result<(SqlRequest, Exchange)> {
    let (mut expansion, count) = (Expansion::default(), statements.len());
    let checked = statements.map(|it| expansion.count(&it.sql, true).map(|()| it));
    let commands = match begin {
        None => checked.map(|it| it.map(Command::Execute)).collect::<Result<_>>()?,
        Some(begin) => {
            let bare = |sql| Statement { want_rows: false, ..Statement::new(sql, Vec::new()) };
            let mut steps = Vec::with_capacity(count + 3);
            steps.push(Step { condition: None, statement: bare(begin) });
            for (before, statement) in (0..).zip(checked.chain([Ok(bare("COMMIT"))])) {
                steps.push(Step { condition: Some(Condition::Ok(before)), statement: statement? });
            }
            let condition = Some(Condition::Not(Box::new(Condition::Ok(count as u32 + 1))));
            steps.push(Step { condition, statement: bare("ROLLBACK") });
            vec![Command::Batch(steps)]
        }
    };
    let exchange = Exchange { close: true, ..Exchange::new(Endpoint::Pipeline, None) };
    Ok(exchange.start(commands, &expansion, None))
}

/// Whether its baton names a transaction. Little is read of a body whose baton is null.
pub fn is_in_transaction(json: &[u8], batons: &Batons, binding: impl FnOnce() -> String) -> bool {
    let stream = salvage(json).and_then(|it| batons.open(&it.baton, &binding()).ok());
    stream.is_some_and(|it| it.standing.names_transaction())
}

/// For a request that was refused before it could be read, if it names a transaction. `json` is as
/// much of its body as there is. If that doesn't show how many results are due, the reply has one,
/// but only if the client `takes_any_count`.
pub fn unread(
    endpoint: Endpoint,
    json: &[u8],
    takes_any_count: bool,
    batons: &Batons,
    binding: &str,
) -> Option<Exchange> {
    let salvaged = salvage(json)?;
    let stream = batons.open(&salvaged.baton, binding).ok()?;
    if !stream.standing.names_transaction() {
        return None;
    }
    if let Ok((_, exchange)) = parse(endpoint, json, None, batons, || binding.into()) {
        return Some(exchange);
    }
    let mut exchange = Exchange::new(endpoint, Some(stream));
    let requests = salvaged.requests.filter(|_| endpoint == Endpoint::Pipeline);
    for (kind, steps) in requests.or(takes_any_count.then(|| vec![(RequestKind::Execute, 0)]))? {
        exchange.close |= kind == RequestKind::Close;
        exchange.answered.push((kind == RequestKind::Close).then_some("close"));
        exchange.sent.outlines.extend(match kind {
            RequestKind::Close => None,
            RequestKind::GetAutocommit => Some(Outline::GetAutocommit),
            RequestKind::Batch if steps > 0 => Some(Outline::Batch(vec![(None, None); steps])),
            _ => Some(Outline::Statement(None)),
        });
    }
    Some(exchange)
}

impl Exchange {
    fn new(endpoint: Endpoint, stream: Option<Stream>) -> Self {
        Self {
            endpoint,
            resumed: stream.is_some(),
            stream: stream.unwrap_or_default(),
            answered: Vec::new(),
            sent: Sent::default(),
            close: matches!(endpoint, Endpoint::Execute | Endpoint::Batch),
            in_vain: None,
            has_prelude: false,
            extends_transaction: false,
            is_stray_script: false,
            watched: None,
            is_refused_begin: false,
            is_free_cursor: false,
            mark: None,
            forgets: false,
            has_drivers_fields: false,
            base_url: None,
            copied_bytes: 0,
        }
    }

    fn start(
        mut self,
        mut commands: Vec<Command>,
        expansion: &Expansion,
        mark: Option<Mark>,
    ) -> (SqlRequest, Self) {
        self.copied_bytes = expansion.copied_bytes;
        self.forgets = drivers_sql(&commands).is_some();
        if let Some(mark) = mark {
            self.arrive_at(mark, &mut commands);
        }
        let (request, sent) = self.stream.standing.request(commands, self.close);
        self.in_vain = self.close.then(|| InVain::of(&request)).flatten();
        self.is_free_cursor =
            self.endpoint == Endpoint::Cursor && request.session.transaction.is_none();
        self.extends_transaction = request.session.transaction.is_some() && !sent.is_ending;
        self.sent = sent;
        (request, self)
    }

    fn arrive_at(&mut self, mut mark: Mark, commands: &mut Vec<Command>) {
        // The driver asks this alone if it could not read a cursor to its end, and has then thrown.
        if mark.is_new && self.resumed && commands[..] == [Command::GetAutocommit] {
            commands.insert(0, Command::Sequence("ROLLBACK".into()));
            self.has_prelude = true;
        } else if mark.is_astray
            && !self.stream.standing.names_transaction()
            && commands.first().and_then(Ending::of) == Some(Ending::Rollback)
        {
            // What the client asks for has happened already, so it must not fail.
            commands.insert(0, Command::Sequence("BEGIN".into()));
            self.has_prelude = true;
        }
        if !self.resumed {
            if let Some(transaction) = mark.transaction {
                self.stream.standing = Standing::forgotten(transaction);
                mark.is_forgotten = true;
            }
            self.stream.standing.session.pragmas.clone_from(&mark.pragmas);
        }
        if mark.is_left(commands) {
            self.stream.standing.leave();
        }
        self.mark = Some(mark);
    }

    /// For a request in Hrana 3, which is all that the driver that forgets speaks.
    pub fn note_drivers_batch(&mut self, request: &SqlRequest) {
        self.forgets |= self.has_drivers_fields && is_drivers_batch(&request.commands);
    }

    /// Whether the request may begin a transaction or set a pragma, after which its client has to be
    /// [steered](Self::steer).
    pub fn may_need_mark(&self, request: &SqlRequest) -> bool {
        self.forgets
            && !self.close
            && self.mark.is_none()
            && request.session.transaction.is_none()
            && may_need_mark(&request.commands)
    }

    /// Fails each command of a request that isn't run. Some clients hide an HTTP error's message.
    pub fn decline(&mut self, error: Error) -> Results {
        self.stream.standing.refuse(take(&mut self.sent).outlines, &error.into())
    }

    /// Sends a client that forgets to a URL that names its transaction and its pragmas, and back
    /// when it has neither.
    /// `root` is the database's URL as the client knows it, with no closing slash.
    pub fn steer(&mut self, root: impl FnOnce() -> Option<String>) {
        if self.is_astray() || !self.may_be_steered() {
            return;
        }
        let mut mark = Mark::default();
        if !self.close {
            mark.transaction = self.stream.standing.open_transaction();
            mark.pragmas.clone_from(&self.stream.standing.session.pragmas);
            let known = self.mark.as_ref().filter(|it| it.transaction == mark.transaction);
            mark.is_forgotten = known.is_some_and(|it| it.is_forgotten);
            mark.is_new = mark.transaction.is_some() && self.is_free_cursor;
        }
        self.base_url = match mark == Mark::default() {
            true => self.mark.as_ref().and_then(|_| root()).map(|root| root + "/"),
            false => root().map(|root| format!("{root}/{}/{mark}/", Mark::SEGMENT)),
        };
    }

    pub fn may_be_steered(&self) -> bool {
        self.mark.is_some() || self.forgets
    }

    fn is_astray(&self) -> bool {
        self.mark.as_ref().is_some_and(|mark| mark.is_astray)
    }

    /// The results for a cursor that must not run, as its client is [astray](crate::stray). So it may
    /// be, unless the node `can_steer` it to a URL that would say so.
    pub fn refuse_stray_cursor(
        &self,
        request: &SqlRequest,
        can_steer: impl FnOnce() -> bool,
    ) -> Option<Results> {
        let error = match self.endpoint == Endpoint::Cursor && stray::needs_begin(request) {
            true if self.is_astray() => stray::rolled_back(),
            true if !can_steer() => stray::cannot_steer(),
            _ => return None,
        };
        Some(vec![Ok(Output::Batch(vec![Some(Err(error.into()))]))])
    }

    /// The same for a script that would commit without earlier writes. Its error may be hidden, so the
    /// client stays in its lost transaction, whose `COMMIT` then fails.
    pub fn refuse_stray_script(&mut self, request: &SqlRequest) -> Option<Results> {
        let has_lost_writes = self.mark.as_ref().is_some_and(|mark| mark.has_lost_writes);
        let is_outside = has_lost_writes && request.session.transaction.is_none();
        let steps = stray::script_length(request).filter(|_| is_outside)?;
        self.is_stray_script = true;
        let batch = confined::failed_at_once(steps, stray::rolled_back().into());
        Some(vec![Ok(batch), Ok(Output::Autocommit(false))])
    }

    /// For a client that is [confined](crate::confined). Gives the results of a request that must not run,
    /// or fails with `refusal` if the client shows that.
    pub fn confine(&mut self, request: &mut SqlRequest, refusal: Error) -> Result<Option<Results>> {
        let is_inside = self.stream.standing.names_transaction();
        let shape = self.shape(request);
        // It may be a script, whose failure the client would hide. So only a rollback ends a failed transaction.
        if shape == Shape::Ending(Ending::Commit) {
            self.watched = Some(Watched { steps: 1, has_failed: !is_inside });
        }
        let error = match shape {
            Shape::Other => return Err(refusal),
            // If this was a script, the next ones must not commit outside the transaction that it meant.
            Shape::Begin if !is_inside => {
                self.watched = Some(Watched { steps: 1, has_failed: true });
                self.is_refused_begin = true;
                refusal
            }
            Shape::Ending(Ending::Commit) if !is_inside => confined::nothing_to_commit(),
            Shape::Ending(Ending::Commit) if self.is_astray() && !self.sent.is_withheld => {
                self.stream.standing.lose();
                (*request, self.sent) =
                    self.stream.standing.request(take(&mut request.commands), self.close);
                return Ok(None);
            }
            _ => {
                self.watch_script(request);
                return Ok(None);
            }
        };
        let batch = confined::failed_at_once(1, error.into());
        Ok(Some(vec![Ok(batch), Ok(Output::Autocommit(false))]))
    }

    /// If the request is a script, has its failure reach the client's next `commit()`, and says so.
    pub fn watch_script(&mut self, request: &SqlRequest) -> bool {
        let Shape::Script { steps, has_begin } = self.shape(request) else { return false };
        // Outside a transaction the client leaves its stream open only if it thinks that it has one.
        let is_misled = !self.close && !has_begin && !self.stream.standing.names_transaction();
        self.watched = Some(Watched { steps, has_failed: self.is_astray() || is_misled });
        true
    }

    /// That of the client's own commands.
    fn shape(&self, request: &SqlRequest) -> Shape {
        let commands = if self.sent.is_withheld { &self.sent.withheld } else { &request.commands };
        Shape::of(&commands[usize::from(self.has_prelude)..])
    }

    /// Comes before [`Exchange::steer_stray`]. No part of a failed script's transaction may commit.
    pub fn show_failed_script(&mut self, results: &mut Results) {
        if self.watched.as_mut().is_some_and(|it| it.take_in(results)) {
            self.stream.standing.lose();
        }
    }

    fn has_failed_script(&self) -> bool {
        self.watched.is_some_and(|it| it.has_failed)
    }

    /// The close then undoes nothing that a file would have kept, so the client is told that it has no
    /// transaction.
    pub fn note_rollback_by_sqlite(&mut self) {
        self.extends_transaction = false;
    }

    /// Marks the URL of a client that these results lead astray, and clears it once they set it right.
    pub fn steer_stray(
        &mut self,
        client: &[u8],
        results: &[Result<Output, SqlError>],
        root: impl FnOnce() -> Option<String>,
    ) {
        let Some(Ok(Output::Autocommit(is_autocommit))) = results.last() else { return };
        if self.is_stray_script {
            return;
        }
        let is_closed_on = self.close && !is_autocommit && !self.ends_with_stream(results);
        let is_astray = self.has_failed_script()
            || is_closed_on && (stray::is_python(client) || self.watched.is_some());
        let had_lost = self.mark.as_ref().is_some_and(|mark| mark.has_lost_writes);
        let has_lost_writes =
            had_lost || self.is_refused_begin || (self.close && self.extends_transaction);
        let mark = Mark { is_astray, has_lost_writes, ..Mark::default() };
        match (self.is_astray(), is_astray) {
            (_, true) => {
                self.base_url = root().map(|root| format!("{root}/{}/{mark}", Mark::SEGMENT))
            }
            (true, false) => self.base_url = root(),
            _ => {}
        }
    }

    fn read_pipeline(
        &mut self,
        requests: Vec<read::Request>,
        expansion: &mut Expansion,
    ) -> Result<Vec<Command>> {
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
                    self.has_drivers_fields |=
                        request.batch.as_ref().is_some_and(has_drivers_fields);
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

    /// Whether the request only tends a stream that the database keeps nothing for.
    pub fn needs_no_database(&self) -> bool {
        self.endpoint == Endpoint::Pipeline
            && self.resumed
            && !self.stream.standing.names_transaction()
            && self.answered.iter().all(Option::is_some)
    }

    pub fn has_withheld_commands(&self) -> bool {
        !self.sent.withheld.is_empty()
    }

    /// If the client's commands were withheld, a request for the reply that they have had under this
    /// key. It names a transaction that was never open, so it can't run, and otherwise gets `CONFLICT`.
    pub fn recall(&mut self, key: &str) -> Option<SqlRequest> {
        let commands = Some(take(&mut self.sent.withheld)).filter(|it| !it.is_empty())?;
        let session = Session { transaction: Some(NEVER_OPEN), ..Session::default() };
        Some(SqlRequest {
            commands,
            session,
            idempotency_key: Some(key.into()),
            ..Default::default()
        })
    }

    /// The next answer is that of [`Exchange::recall`], and so is for the client's own commands.
    pub fn note_recalled(&mut self) {
        self.sent.is_withheld = false;
    }

    /// Takes in what the database answered, and gives the client's results.
    pub fn answered(
        &mut self,
        db: Option<DbId>,
        mut results: Results,
        session: Session,
    ) -> Results {
        self.stream.db = db;
        if let Some(in_vain) = self.in_vain {
            in_vain.refuse(&mut results, &session);
        }
        self.stream.standing.succeed(take(&mut self.sent), results, session)
    }

    /// The results for a request that was refused whole, or the error if the HTTP status is to tell
    /// it. A request with an `Idempotency-Key` is its transaction's last, and is sent again by status.
    pub fn refused(&mut self, error: Error, has_key: bool) -> Result<Results> {
        // It may be no part of the forgotten transaction, so it isn't told that one's outcome.
        if self.mark.as_ref().is_some_and(|mark| mark.is_forgotten)
            && self.sent.is_withheld
            && !self.sent.is_ending
            && (!has_key || error.code == Code::Conflict)
        {
            let error = Code::Conflict.error(
                "this was not run, as an earlier error cut off this connection's transaction: send \
                 ROLLBACK to learn how that ended, and then send this again",
            );
            return Ok(self.decline(error));
        }
        let is_of_transaction = self.stream.standing.names_transaction()
            && matches!(self.endpoint, Endpoint::Pipeline | Endpoint::Cursor)
            && !self.sent.outlines.is_empty()
            && !has_key
            && !matches!(error.code, Code::Unauthorized | Code::Forbidden);
        let is_of_statement = self.watched.is_some()
            || matches!(error.code, Code::SchemaLocked | Code::ReadOnly | Code::BufferFull);
        if !is_of_transaction && !is_of_statement {
            return Err(error);
        }
        Ok(self.stream.standing.fail(take(&mut self.sent), error))
    }

    /// Fails only on `v1`, whose replies have no room for an error.
    pub fn reply(
        mut self,
        mut results: Results,
        batons: &Batons,
        binding: impl FnOnce() -> String,
    ) -> Result<Reply, SqlError> {
        if let (Endpoint::Execute | Endpoint::Batch, [Err(error)]) = (self.endpoint, &*results) {
            return Err(error.clone());
        }
        results.drain(..usize::from(self.has_prelude));
        if self.ends_with_stream(&results)
            && let Some(Ok(Output::Autocommit(is_autocommit))) = results.last_mut()
        {
            *is_autocommit = true;
        }
        self.stream.serial = self.stream.serial.wrapping_add(1);
        let baton = (!self.close).then(|| batons.seal(&self.stream, &binding()));
        let Self { endpoint, answered, base_url, .. } = self;
        Ok(Reply { endpoint, answered, results, baton, base_url })
    }

    /// Whether to tell the client that closing its stream has ended the transaction that a failed
    /// `COMMIT` or a script left open. Python's client asks between its batch and the close, and would
    /// send no `BEGIN` for its next one. But it hides every error of a script. So if the close undoes
    /// a script that succeeded, or earlier requests' writes, only its next write's failure can say so.
    fn ends_with_stream(&self, results: &[Result<Output, SqlError>]) -> bool {
        let must_show =
            self.extends_transaction || self.is_stray_script || self.has_failed_script();
        self.close && !must_show && has_failed_step(results)
    }
}

/// In the batch that comes last but one.
fn has_failed_step(results: &[Result<Output, SqlError>]) -> bool {
    matches!(results, [.., Ok(Output::Batch(steps)), _] if steps.iter().flatten().any(Result::is_err))
}

pub struct Reply {
    endpoint: Endpoint,
    answered: Vec<Option<&'static str>>,
    results: Results,
    baton: Option<String>,
    /// Clients keep it for the life of a connection, so it never names another node or region.
    base_url: Option<String>,
}

impl Reply {
    /// The client is told that it has a transaction, so that its `commit()` sends a `COMMIT`, which fails.
    pub fn refusing(script: UnreadScript, error: Error) -> Self {
        let answered = [None, None].into_iter().chain(script.closes.then_some(Some("close")));
        let results = [confined::failed_at_once(1, error.into()), Output::Autocommit(false)];
        let (answered, results) = (answered.collect(), results.map(Ok).into());
        Self { endpoint: Endpoint::Pipeline, answered, results, baton: None, base_url: None }
    }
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
