//! One request to a database, from its body to its reply. This is the hot path.
//!
//! Its steps are plain functions: [`Call::open`], `read`, `check` and `prepare` come before the database
//! is asked, and [`Prepared::finish`] after. [`Databases::post`] takes them in a task, and can wait between
//! them. An edge's loop takes the [same steps](super::at_once), and can't.

use super::root::{self, Root};
use super::statements::Statements;
use super::target::{Resource, SyncPath, Target, no_such_path};
use super::{Answer, Databases, Reply, Rights, forward, once};
use crate::admission::{Admitted, Fate, Held};
use crate::body::RequestBody;
use crate::encoding::HEAVY_BYTES;
use crate::headers::{Headers, KeptHead};
use crate::parsing;
use bytes::Bytes;
use tidewater_auth::Grant;
use tidewater_catalog::{Forward, Tried};
use tidewater_direct::Mode;
use tidewater_hrana::http::{
    Endpoint, Exchange, Expands, Parsed, Reply as HranaReply, is_in_transaction, parse,
    parse_within, unread,
};
use tidewater_hrana::{
    Probe, TextGuard, UnreadScript, is_python, is_pythons_replica, may_write_alone, refuse_stray,
};
use tidewater_model::home::is_overloaded;
use tidewater_model::memory::Claim;
use tidewater_model::sql::{Access, Output, SqlError, SqlRequest};
use tidewater_model::{Code, Error, Result};
use tidewater_sync::{libsql, turso};

const IDEMPOTENCY_KEY_BYTES: usize = 255;

type Results = Vec<Result<Output, SqlError>>;

pub enum Posted<'a> {
    Whole(Whole<'a>),
    Arriving(RequestBody),
}

/// A body that has all come, and is no larger than a message of the direct protocol.
pub enum Whole<'a> {
    Json(&'a [u8]),
    Statements(Statements),
}

/// A request whose URL and token have passed.
pub(super) struct Call {
    endpoint: Endpoint,
    /// Set if it came as statements, and so gets rows and not JSON.
    mode: Option<Mode>,
    /// Clients of Hrana 3 keep the baton of a reply that has too few results. Those of Hrana 2 hide
    /// its error, and end their transaction at any HTTP error.
    is_version_3: bool,
    has_key: bool,
    pub target: Target<'static>,
    pub rights: Rights,
    pub forward: Forward,
}

/// A request that has been admitted and parsed.
pub(super) struct Read {
    admitted: Admitted,
    memory: Option<Claim>,
    request: SqlRequest,
    exchange: Exchange,
}

/// What turns a database's answer into the reply. It holds the request's place and memory until then.
pub(super) struct Prepared {
    pub call: Call,
    admitted: Admitted,
    pub exchange: Exchange,
    guard: Option<TextGuard>,
    probe: Option<Probe>,
    /// Kept only for the clients that a reply may send to another URL.
    head: Option<Box<KeptHead>>,
    _memory: Option<Claim>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every request has the larger")]
pub(super) enum Next {
    Ask(Prepared, SqlRequest),
    Reply(Reply),
}

impl Databases {
    pub async fn post(
        &self,
        path: &str,
        headers: &Headers<'_>,
        mut body: Posted<'_>,
    ) -> Result<Reply> {
        let error = match self.serve(path, headers, &mut body).await {
            Err(error) if headers.client.is_some_and(is_python) => error,
            outcome => return outcome,
        };
        let script = match &mut body {
            Posted::Whole(Whole::Json(json)) => UnreadScript::in_body(json),
            Posted::Whole(Whole::Statements(_)) => None,
            Posted::Arriving(body) => UnreadScript::in_body(&Box::pin(body.opening()).await),
        };
        let Some(script) = script else { return Err(error) };
        Box::pin(self.refuse_script(path, headers, script, error)).await
    }

    /// Python's `libsql` would hide this error. Where that client is allowed, programs use a cursor's scripts, which
    /// raise it. A caller whose token is refused doesn't learn which kind of database this is.
    async fn refuse_script(
        &self,
        path: &str,
        headers: &Headers<'_>,
        script: UnreadScript,
        error: Error,
    ) -> Result<Reply> {
        let (target, _) = Target::parse(path, headers)?;
        let rights =
            self.authority.verify(headers.bearer()).and_then(|it| Rights::of(&it, &target));
        if rights.is_ok() && matches!(self.python.refusal(&target.name).await, Ok(None)) {
            return Err(error);
        }
        Ok(Reply::of_hrana(&target.name, Vec::new(), |_| Ok(HranaReply::refusing(script, error))))
    }

    async fn serve(
        &self,
        path: &str,
        headers: &Headers<'_>,
        body: &mut Posted<'_>,
    ) -> Result<Reply> {
        let grant = self.authority.verify(headers.bearer());
        let mode = if let Posted::Whole(whole) = &body { whole.mode() } else { None };
        let mut call = Call::open(path, headers, grant.as_ref().map_err(Clone::clone), mode)?;
        let mut read = match body {
            Posted::Whole(body) => match call.read_in_task(self, body).await {
                Ok(read) => read,
                Err(error) => {
                    let Whole::Json(json) = body else { return Err(error) };
                    return Box::pin(call.refuse_unread(self, Bytes::copy_from_slice(json), error))
                        .await;
                }
            },
            Posted::Arriving(body) => {
                let read = match Box::pin(call.read_arriving(self, body)).await {
                    Ok(read) => read,
                    Err(error) => {
                        let json = Box::pin(body.opening()).await;
                        return Box::pin(call.refuse_unread(self, json, error)).await;
                    }
                };
                body.keep_only_opening();
                // The token may have been revoked by the time that its body has come.
                self.authority.verify(headers.bearer())?;
                read
            }
        };
        call.check(headers, &mut read)?;
        if headers.origin.is_some() && call.needs_key(&read) {
            return Ok(Reply::redirect(once::location()));
        }
        if needs_python_gate(headers) && call.target.moment.is_none() {
            let Read { request, exchange, .. } = &mut read;
            let refused = match Box::pin(self.python.refusal(&call.target.name)).await {
                Ok(None) => None,
                Ok(Some(refusal)) => exchange.confine(request, refusal)?,
                // The client would hide this error, or be left in its transaction by it.
                Err(_) if exchange.watch_script(request) => None,
                Err(_) if request.session.transaction.is_some() => None,
                Err(error) => return Err(error),
            };
            if let Some(results) = refused {
                return Ok(call.reply_unrun(self, path, headers, read.exchange, results));
            }
        }
        match call.prepare(self, path, headers, read) {
            Next::Ask(prepared, request) => prepared.ask(self, request, None).await,
            Next::Reply(reply) => Ok(reply),
        }
    }
}

pub(super) fn needs_python_gate(headers: &Headers<'_>) -> bool {
    headers.client.is_some_and(|client| is_python(client) || is_pythons_replica(client))
}

impl Whole<'_> {
    pub(super) fn mode(&self) -> Option<Mode> {
        if let Self::Statements(statements) = self { Some(statements.mode) } else { None }
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Json(json) => json.len(),
            Self::Statements(statements) => statements.bytes,
        }
    }
}

impl Call {
    pub fn open(
        path: &str,
        headers: &Headers<'_>,
        grant: Result<&Grant>,
        mode: Option<Mode>,
    ) -> Result<Self> {
        let ((target, resource), forward) = (Target::parse(path, headers)?, forward(headers)?);
        let rights = Rights::of(grant?, &target)?;
        let endpoint = match (resource, mode) {
            (Resource::Root, Some(_)) if !target.was_sent_here() => Endpoint::Pipeline,
            (Resource::Call(endpoint), None) => endpoint,
            (Resource::Sync(SyncPath::Frames { .. }), None) => return Err(libsql::no_raw_pages()),
            (Resource::TursoPull, None) => return Err(turso::refusal()),
            _ => return Err(no_such_path()),
        };
        let is_version_3 =
            mode.is_none() && path.rsplit('/').filter(|it| !it.is_empty()).nth(1) == Some("v3");
        let (has_key, target) = (headers.idempotency_key.is_some(), target.into_owned());
        Ok(Self { endpoint, mode, is_version_3, has_key, target, rights, forward })
    }

    /// `None` if its stored SQL comes to more than `most_bytes`.
    pub fn read(
        &self,
        databases: &Databases,
        body: &mut Whole<'_>,
        most_bytes: usize,
    ) -> Result<Option<Read>> {
        let (admitted, held) = self.admit(databases, body)?;
        let parsed = match body {
            Whole::Json(json) => self.parse_within(most_bytes, databases, json).ok(),
            Whole::Statements(statements) => Some(statements.take_request()),
        };
        parsed.map(|parsed| Read::new(admitted, held, parsed?)).transpose()
    }

    async fn read_in_task(&self, databases: &Databases, body: &mut Whole<'_>) -> Result<Read> {
        let (admitted, held) = self.admit(databases, body)?;
        let parsed = match body {
            Whole::Json(json) => match self.parse_within(HEAVY_BYTES, databases, json) {
                Ok(parsed) => parsed,
                Err(expands) => {
                    let json = Bytes::copy_from_slice(json);
                    return Box::pin(self.expand(databases, (admitted, held), json, expands)).await;
                }
            },
            Whole::Statements(statements) => statements.take_request(),
        };
        Read::new(admitted, held, parsed?)
    }

    fn admit(&self, databases: &Databases, body: &Whole<'_>) -> Result<(Admitted, Held<'_>)> {
        let admitted = databases.admission.reserve(&self.target.name)?;
        admitted
            .check(self.target.moment.is_none(), || self.may_be_in_transaction(databases, body))?;
        let mut held = databases.admission.hold(&*self.target.name);
        held.grow(match body {
            Whole::Json(json) => json.len(),
            Whole::Statements(statements) => statements.held_bytes(),
        })?;
        Ok((admitted, held))
    }

    pub fn may_be_in_transaction(&self, databases: &Databases, body: &Whole<'_>) -> bool {
        let Whole::Json(json) = body else { return false };
        self.target.mark.is_some() || is_in_transaction(json, &databases.batons, || self.binding())
    }

    async fn read_arriving(&self, databases: &Databases, body: &mut RequestBody) -> Result<Read> {
        let admitted = databases.admission.reserve(&self.target.name)?;
        let mut held = databases.admission.hold(&*self.target.name);
        let json = body.read(&mut held).await?;
        let is_in_transaction = || self.may_be_in_transaction(databases, &Whole::Json(&json));
        admitted.check(self.target.moment.is_none(), is_in_transaction)?;
        let bytes = json.len();
        let parsed = if bytes < HEAVY_BYTES {
            self.parse_within(HEAVY_BYTES, databases, &json)
        } else {
            let (endpoint, mark, json) = (self.endpoint, self.target.mark.clone(), json.clone());
            let (batons, binding) = (databases.batons.clone(), self.binding());
            // The body's own count covers that much stored SQL.
            let parse = move || parse_within(bytes, (endpoint, &json), mark, &batons, || binding);
            parsing::on_worker(bytes, parse).await
        };
        match parsed {
            Ok(parsed) => Read::new(admitted, held, parsed?),
            Err(expands) => self.expand(databases, (admitted, held), json, expands).await,
        }
    }

    fn parse_within(
        &self,
        most_bytes: usize,
        databases: &Databases,
        json: &[u8],
    ) -> Result<Parsed, Expands> {
        let mark = self.target.mark.clone();
        parse_within(most_bytes, (self.endpoint, json), mark, &databases.batons, || self.binding())
    }

    /// Writes out much stored SQL on a worker, once there is memory for it.
    async fn expand(
        &self,
        databases: &Databases,
        (admitted, mut held): (Admitted, Held<'_>),
        json: Bytes,
        Expands(bytes): Expands,
    ) -> Result<Read> {
        held.grow(bytes)?;
        let (endpoint, mark) = (self.endpoint, self.target.mark.clone());
        let (batons, binding) = (databases.batons.clone(), self.binding());
        let parse = move || parse(endpoint, &json, mark, &batons, || binding);
        let (request, mut exchange) = parsing::on_worker(held.bytes(), parse).await?;
        exchange.copied_bytes -= bytes;
        Read::new(admitted, held, (request, exchange))
    }

    /// A request of a transaction must be read to be refused, since it fails inside its reply.
    async fn refuse_unread(
        &self,
        databases: &Databases,
        json: Bytes,
        error: Error,
    ) -> Result<Reply> {
        let is_plain = || !self.may_be_in_transaction(databases, &Whole::Json(&json));
        if json.len() < HEAVY_BYTES && (is_overloaded(&error) || is_plain()) {
            return Err(error);
        }
        let (endpoint, is_version_3, bytes) = (self.endpoint, self.is_version_3, json.len());
        let (batons, binding) = (databases.batons.clone(), self.binding());
        let read = move || unread(endpoint, &json, is_version_3, &batons, &binding);
        let Some(mut exchange) = parsing::in_turn(bytes, read).await else { return Err(error) };
        let results = exchange.refused(error, self.has_key)?;
        Ok(self.reply(databases, exchange, results))
    }

    pub fn check(&mut self, headers: &Headers<'_>, read: &mut Read) -> Result<()> {
        turso::refuse_push(&read.request)?;
        read.request.idempotency_key = idempotency_key(headers)?;
        let of_baton = read.exchange.database();
        if self.rights.db.zip(of_baton).is_some_and(|(token, baton)| token != baton) {
            return Err(Code::Forbidden.error(
                "this baton and this token are for different databases that have had this name: \
                 open a new stream by sending a null baton",
            ));
        }
        self.rights.db = self.rights.db.or(of_baton);
        Ok(())
    }

    /// Whether it could be applied twice, if it were sent twice.
    fn needs_key(&self, read: &Read) -> bool {
        !self.has_key
            && self.mode.is_none()
            && self.rights.access != Access::ReadOnly
            && may_write_alone(&read.request)
    }

    /// Deals with the ways of particular clients, and with a request that needs no database.
    pub fn prepare(
        self,
        databases: &Databases,
        path: &str,
        headers: &Headers<'_>,
        Read { admitted, memory, mut request, mut exchange }: Read,
    ) -> Next {
        let is_python = headers.client.is_some_and(is_python);
        let sure_root = || self.sure_root(databases, path, headers);
        let stray = headers.client.and_then(|client| refuse_stray(client, &request));
        let can_steer = || !is_python || sure_root().is_some();
        let stray = stray.or_else(|| exchange.refuse_stray_cursor(&request, can_steer));
        if let Some(results) = stray.or_else(|| exchange.refuse_stray_script(&request)) {
            return Next::Reply(self.reply_unrun(databases, path, headers, exchange, results));
        }
        if self.is_version_3 {
            exchange.note_drivers_batch(&request);
        }
        if self.is_version_3 && exchange.may_need_mark(&request) {
            match (self.root(databases, path, headers), &self.target.tried) {
                (Some(Root::Known(_)), None) => {}
                (Some(Root::Guessed(url)), None) => return Next::Reply(self.redirect(&url)),
                (Some(Root::Guessed(url)), Some(tried)) if root::checksum(&url) == *tried => {}
                _ => {
                    let results = exchange.decline(root::unknown());
                    return Next::Reply(self.reply(databases, exchange, results));
                }
            }
        }

        let guard = headers.client.and_then(|client| TextGuard::of(client, &request));
        let probe = is_python.then(|| Probe::add(&mut request)).flatten();
        let may_be_steered = needs_python_gate(headers) || exchange.may_be_steered();
        let head = may_be_steered.then(|| KeptHead::new(path, headers));
        let prepared =
            Prepared { call: self, admitted, exchange, guard, probe, head, _memory: memory };
        match prepared.exchange.needs_no_database() {
            true => Next::Reply(prepared.reply(databases, Vec::new())),
            false => Next::Ask(prepared, request),
        }
    }

    /// For a request whose commands are refused in their results.
    fn reply_unrun(
        &self,
        databases: &Databases,
        path: &str,
        headers: &Headers<'_>,
        mut exchange: Exchange,
        results: Results,
    ) -> Reply {
        let root = || self.sure_root(databases, path, headers);
        headers.client.inspect(|client| exchange.steer_stray(client, &results, root));
        self.reply(databases, exchange, results)
    }

    fn sure_root(
        &self,
        databases: &Databases,
        path: &str,
        headers: &Headers<'_>,
    ) -> Option<String> {
        let is_sure = |root: &Root| matches!(root, Root::Known(_)) || self.target.was_sent_here();
        self.root(databases, path, headers).filter(is_sure).map(Root::into_url)
    }

    fn root(&self, databases: &Databases, path: &str, headers: &Headers<'_>) -> Option<Root> {
        let extra = match self.mode {
            Some(_) => 0,
            None if self.target.was_sent_here() => 4,
            None => 2,
        };
        Root::of(&databases.router.net().config(), headers, path, extra)
    }

    /// Has the client send the same request under a guess at its URL.
    fn redirect(&self, url: &str) -> Reply {
        let endpoint = if self.endpoint == Endpoint::Cursor { "cursor" } else { "pipeline" };
        let location = format!("{url}/{}/{}/v3/{endpoint}", root::TRIAL, root::checksum(url));
        // A proxy may mend a redirect to its backend's URL, and so make a wrong guess pass. With an
        // empty user the URL is the same to `fetch`, and no longer has that prefix.
        Reply::redirect(location.replacen("://", "://@", 1))
    }

    fn reply(&self, databases: &Databases, exchange: Exchange, results: Results) -> Reply {
        match self.mode {
            Some(mode) => Reply::of_statements(&self.target.name, mode, results),
            None => Reply::of_hrana(&self.target.name, results, |results| {
                exchange.reply(results, &databases.batons, || self.binding())
            }),
        }
    }

    /// With the access in it, a read-only token can't commit what another token began.
    fn binding(&self) -> String {
        format!("{} {}", self.target, self.rights.access as u8)
    }
}

impl Read {
    fn new(
        admitted: Admitted,
        mut held: Held<'_>,
        (request, exchange): (SqlRequest, Exchange),
    ) -> Result<Self> {
        held.grow(exchange.copied_bytes)?;
        Ok(Self { admitted, memory: held.into_claim(), request, exchange })
    }
}

impl Prepared {
    /// Asks the database, or goes on asking it if the request has been `tried`.
    pub async fn ask(
        mut self,
        databases: &Databases,
        request: SqlRequest,
        tried: Option<Box<Tried>>,
    ) -> Result<Reply> {
        let answer = self.run(databases, request, tried).await;
        self.finish(databases, answer)
    }

    /// A key goes only with the client's own commands. If those are withheld, their transaction is
    /// ended first, which waits for a commit that is under way.
    async fn run(
        &mut self,
        databases: &Databases,
        mut request: SqlRequest,
        tried: Option<Box<Tried>>,
    ) -> Result<Answer> {
        let recall = request.idempotency_key.as_ref().and_then(|key| self.exchange.recall(key));
        request.idempotency_key.take_if(|_| recall.is_some());
        let Call { target, rights, forward, .. } = &self.call;
        let answer = databases.run(target, rights, *forward, request, tried).await;
        let Some(recall) = recall else { return answer };
        match Box::pin(databases.run(target, rights, *forward, recall, None)).await {
            Ok(first) => {
                self.exchange.note_recalled();
                Ok(first)
            }
            Err(error) if error.code == Code::Conflict => answer,
            Err(error) => Err(error),
        }
    }

    pub fn finish(mut self, databases: &Databases, answer: Result<Answer>) -> Result<Reply> {
        self.admitted.fate = match &answer {
            Ok(_) => Fate::Answered,
            Err(error) if is_overloaded(error) => Fate::Shed,
            Err(_) => Fate::Other,
        };
        let Answer { mut reply, db, ran_on } = match answer {
            Ok(answer) => answer,
            Err(error) => {
                let results = self.exchange.refused(error, self.call.has_key)?;
                return Ok(self.reply(databases, results));
            }
        };
        if self.probe.take().is_some_and(|it| it.finds_rollback(&mut reply.results)) {
            self.exchange.note_rollback_by_sqlite();
        }
        let results = self.exchange.answered(db, reply.results, reply.session);
        Ok(Reply {
            position: Some(reply.position),
            leader: ran_on,
            ..self.reply(databases, results)
        })
    }

    fn reply(mut self, databases: &Databases, mut results: Results) -> Reply {
        if let Some(head) = &self.head {
            let headers = head.headers();
            let root = || self.call.sure_root(databases, &head.path, &headers);
            self.exchange.steer(root);
            self.exchange.show_failed_script(&mut results);
            headers.client.inspect(|client| self.exchange.steer_stray(client, &results, root));
        }
        if let Some(guard) = self.guard {
            guard.refuse_unreadable(&mut results);
        }
        self.call.reply(databases, self.exchange, results)
    }
}

fn idempotency_key(headers: &Headers<'_>) -> Result<Option<String>> {
    let Some(value) = headers.idempotency_key else { return Ok(None) };
    match str::from_utf8(value) {
        Ok(key) if key.is_ascii() && (1..=IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(key.into()))
        }
        _ => Err(Code::BadRequest.error(format!(
            "an Idempotency-Key must be 1 to {IDEMPOTENCY_KEY_BYTES} ASCII characters, \
             such as a UUID"
        ))),
    }
}
