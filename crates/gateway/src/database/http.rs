//! One Hrana request over HTTP, from its body to its reply. This is the hot path.

use super::root::{self, Root};
use super::target::Target;
use super::{Answer, Databases, Rights};
use crate::admission::{Admitted, Held};
use crate::body::RequestBody;
use crate::encoding::{Encoded, HEAVY_BYTES, encode};
use crate::headers::Headers;
use crate::parsing;
use crate::respond;
use crate::unsent::{Unsent, is_worth_counting};
use axum::response::Response;
use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{HeaderName, HeaderValue, LOCATION};
use tidewater_catalog::Forward;
use tidewater_hrana::http::{Endpoint, Exchange, parse, unread};
use tidewater_hrana::{Probe, TextGuard, is_python, refuse_stray};
use tidewater_model::sql::{Output, SqlError, SqlRequest};
use tidewater_model::{Code, Error, NodeId, Position, Result};

const POSITION: HeaderName = HeaderName::from_static("tidewater-position");
const LEADER: HeaderName = HeaderName::from_static("tidewater-leader");
const IDEMPOTENCY_KEY_BYTES: usize = 255;

pub enum Posted<'a> {
    /// No larger than a connection's buffer.
    Whole(&'a [u8]),
    Arriving(RequestBody),
}

pub struct Reply {
    pub status: StatusCode,
    pub position: Option<Position>,
    /// The node that ran the request, to which a client may send its next one.
    pub leader: Option<NodeId>,
    pub json: Encoded,
    /// Where a redirect leads.
    pub location: Option<String>,
}

impl From<Reply> for Response {
    fn from(Reply { status, position, leader, json, location }: Reply) -> Self {
        let mut response = respond::json(status, json);
        let value = |it: Position| HeaderValue::try_from(it.to_string()).expect("digits and a dot");
        response.headers_mut().extend(position.map(|position| (POSITION, value(position))));
        response.headers_mut().extend(leader.map(|node| (LEADER, node.0.into())));
        let location = location.and_then(|url| HeaderValue::try_from(url).ok());
        response.headers_mut().extend(location.map(|url| (LOCATION, url)));
        response
    }
}

pub struct Call<'a> {
    pub endpoint: Endpoint,
    /// Clients of Hrana 3 keep the baton of a reply that has too few results. Those of Hrana 2 hide
    /// its error, and end their transaction at any HTTP error.
    pub is_version_3: bool,
    pub path: &'a str,
    pub target: &'a Target<'a>,
    pub rights: Rights,
    pub forward: Forward,
}

impl Call<'_> {
    pub async fn answer(
        mut self,
        databases: &Databases,
        headers: &Headers<'_>,
        mut body: Posted<'_>,
    ) -> Result<Reply> {
        let mut held = databases.admission.hold(&*self.target.name);
        let (admitted, mut request, mut exchange) =
            match self.read(databases, &mut body, &mut held).await {
                Ok(read) => read,
                Err(error) => {
                    return Box::pin(self.refuse_unread(databases, headers, body, error)).await;
                }
            };
        if let Posted::Arriving(_) = body {
            // The token may have been revoked by the time that its body has come.
            databases.authority.verify(headers.bearer())?;
        }
        drop(body);
        tidewater_sync::turso::refuse_push(&request)?;
        request.idempotency_key = idempotency_key(headers)?;
        if self.rights.db.zip(exchange.database()).is_some_and(|(token, baton)| token != baton) {
            return Err(Code::Forbidden.error(
                "this baton and this token are for different databases that have had this name: \
                 open a new stream by sending a null baton",
            ));
        }
        self.rights.db = self.rights.db.or(exchange.database());

        let is_python = headers.client.is_some_and(is_python);
        if is_python && self.target.moment.is_none() {
            Box::pin(databases.python.admit(&self.target.name)).await?;
        }
        let stray = headers.client.and_then(|client| refuse_stray(client, &request));
        let can_steer = || !is_python || self.sure_root(databases, headers).is_some();
        let stray = stray.or_else(|| exchange.refuse_stray_cursor(&request, can_steer));
        if let Some(results) = stray.or_else(|| exchange.refuse_stray_script(&request)) {
            self.steer_stray(databases, headers, &mut exchange, &results);
            return Ok(self.reply(databases, exchange, results));
        }
        if self.is_version_3 {
            exchange.note_drivers_batch(&request);
        }
        if self.is_version_3 && exchange.may_need_mark(&request) {
            match (self.root(databases, headers), &self.target.tried) {
                (Some(Root::Known(_)), None) => {}
                (Some(Root::Guessed(url)), None) => return Ok(self.redirect(&url)),
                (Some(Root::Guessed(url)), Some(tried)) if root::checksum(&url) == *tried => {}
                _ => {
                    let results = exchange.decline(root::unknown());
                    return Ok(self.reply(databases, exchange, results));
                }
            }
        }

        let guard = headers.client.and_then(|client| TextGuard::of(client, &request));
        let probe = is_python.then(|| Probe::add(&mut request)).flatten();
        let (mut position, mut leader) = (None, None);
        let mut results = if exchange.needs_no_database() {
            Vec::new()
        } else {
            match self.run(databases, &admitted, &mut exchange, request).await {
                Ok(Answer { mut reply, db, ran_on }) => {
                    if probe.is_some_and(|it| it.finds_rollback(&mut reply.results)) {
                        exchange.note_rollback_by_sqlite();
                    }
                    (position, leader) = (Some(reply.position), ran_on);
                    exchange.answered(db, reply.results, reply.session)
                }
                Err(error) => exchange.refused(error, headers.idempotency_key.is_some())?,
            }
        };
        exchange.steer(|| self.sure_root(databases, headers));
        self.steer_stray(databases, headers, &mut exchange, &results);
        if let Some(guard) = guard {
            guard.refuse_unreadable(&mut results);
        }
        Ok(Reply { position, leader, ..self.reply(databases, exchange, results) })
    }

    /// A key goes only with the client's own commands. If those are withheld, their transaction is
    /// ended first, which waits for a commit that is under way.
    async fn run(
        &self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        exchange: &mut Exchange,
        mut request: SqlRequest,
    ) -> Result<Answer> {
        let recall = request.idempotency_key.as_ref().and_then(|key| exchange.recall(key));
        request.idempotency_key.take_if(|_| recall.is_some());
        let answer =
            databases.run(admitted, self.target, &self.rights, self.forward, request).await;
        let Some(recall) = recall else { return answer };
        let first = databases.run(admitted, self.target, &self.rights, self.forward, recall);
        match Box::pin(first).await {
            Ok(first) => {
                exchange.note_recalled();
                Ok(first)
            }
            Err(error) if error.code == Code::Conflict => answer,
            Err(error) => Err(error),
        }
    }

    fn steer_stray(
        &self,
        databases: &Databases,
        headers: &Headers<'_>,
        exchange: &mut Exchange,
        results: &[Result<Output, SqlError>],
    ) {
        if let Some(client) = headers.client {
            let root = || self.sure_root(databases, headers);
            exchange.steer_stray(client, results, root);
        }
    }

    fn sure_root(&self, databases: &Databases, headers: &Headers<'_>) -> Option<String> {
        let is_sure = |root: &Root| matches!(root, Root::Known(_)) || self.was_sent_here();
        self.root(databases, headers).filter(is_sure).map(Root::into_url)
    }

    fn was_sent_here(&self) -> bool {
        self.target.mark.is_some() || self.target.tried.is_some()
    }

    fn root(&self, databases: &Databases, headers: &Headers<'_>) -> Option<Root> {
        let extra = if self.was_sent_here() { 4 } else { 2 };
        Root::of(&databases.router.net().config(), headers, self.path, extra)
    }

    /// Has the client send the same request under a guess at its URL.
    fn redirect(&self, url: &str) -> Reply {
        let endpoint = if self.endpoint == Endpoint::Cursor { "cursor" } else { "pipeline" };
        let location = format!("{url}/{}/{}/v3/{endpoint}", root::TRIAL, root::checksum(url));
        // A proxy may mend a redirect to its backend's URL, and so make a wrong guess pass. With an
        // empty user the URL is the same to `fetch`, and no longer has that prefix.
        let location = location.replacen("://", "://@", 1);
        let (status, json) = (StatusCode::TEMPORARY_REDIRECT, Encoded::Whole("{}".into()));
        Reply { status, position: None, leader: None, json, location: Some(location) }
    }

    async fn read<'d>(
        &self,
        databases: &'d Databases,
        body: &mut Posted<'_>,
        held: &mut Held<'_>,
    ) -> Result<(Admitted<'d>, SqlRequest, Exchange)> {
        let admitted = databases.admission.admit(&self.target.name)?;
        let (request, exchange) = match body {
            Posted::Whole(body) => {
                held.grow(body.len())?;
                parse(self.endpoint, body, self.target.mark.clone(), &databases.batons, || {
                    self.binding()
                })?
            }
            Posted::Arriving(body) => {
                Box::pin(async { self.parse(databases, body.read(held).await?).await }).await?
            }
        };
        held.grow(exchange.copied_bytes)?;
        Ok((admitted, request, exchange))
    }

    async fn refuse_unread(
        &self,
        databases: &Databases,
        headers: &Headers<'_>,
        body: Posted<'_>,
        error: Error,
    ) -> Result<Reply> {
        let json = match body {
            Posted::Whole(body) => Bytes::copy_from_slice(body),
            Posted::Arriving(body) => body.opening().await,
        };
        let (endpoint, is_version_3, bytes) = (self.endpoint, self.is_version_3, json.len());
        let (batons, binding) = (databases.batons.clone(), self.binding());
        let read = move || unread(endpoint, &json, is_version_3, &batons, &binding);
        let exchange =
            if bytes < HEAVY_BYTES { read() } else { parsing::on_worker(bytes, read).await };
        let Some(mut exchange) = exchange else { return Err(error) };
        let results = exchange.refused(error, headers.idempotency_key.is_some())?;
        Ok(self.reply(databases, exchange, results))
    }

    fn reply(
        &self,
        databases: &Databases,
        exchange: Exchange,
        mut results: Vec<Result<Output, SqlError>>,
    ) -> Reply {
        let unsent = is_worth_counting(&mut results).then(|| Unsent::new(&self.target.name));
        unsent.as_ref().inspect(|unsent| unsent.count(&mut results));
        let (status, json) = match exchange.reply(results, &databases.batons, || self.binding()) {
            Ok(reply) => (StatusCode::OK, encode(reply, &self.target.name, unsent)),
            Err(error) => (StatusCode::BAD_REQUEST, statement_error(&error)),
        };
        Reply { status, position: None, leader: None, json, location: None }
    }

    async fn parse(&self, databases: &Databases, body: Bytes) -> Result<(SqlRequest, Exchange)> {
        let mark = self.target.mark.clone();
        if body.len() < HEAVY_BYTES {
            return parse(self.endpoint, &body, mark, &databases.batons, || self.binding());
        }
        let (endpoint, batons, binding) = (self.endpoint, databases.batons.clone(), self.binding());
        let parsed = parsing::on_worker(body.len(), move || {
            parse(endpoint, &body, mark, &batons, || binding)
        });
        parsed.await
    }

    /// With the access in it, a read-only token can't commit what another token began.
    fn binding(&self) -> String {
        format!("{} {}", self.target, self.rights.access as u8)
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

/// Version 1 reports a failed statement through the HTTP status.
fn statement_error(SqlError { code, message }: &SqlError) -> Encoded {
    let body = serde_json::json!({"message": message, "code": code, "error": message});
    Encoded::Whole(body.to_string().into())
}
