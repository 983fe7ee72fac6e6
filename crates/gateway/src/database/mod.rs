//! `/db/`: runs a client's requests at a database's home or in its past, with no more rights than
//! its token gives.

mod at_once;
mod changes;
mod home;
mod http;
mod once;
mod past;
mod phones;
mod python;
mod python_setting;
mod reply;
mod rollback;
mod root;
mod statements;
mod sync;
mod target;
mod websocket;

pub use at_once::{Begun, Rest, Trying};
pub use http::{Posted, Whole};
pub use past::REVOCATION_DELAY;
pub use reply::{Content, Reply, statement_rows};
pub use statements::{SharedStatement, Statements};
pub use target::is_of_sync;

use crate::admission::{Admission, claim_for_statements};
use crate::audit::{Audit, Entry};
use crate::body::RequestBody;
use crate::headers::Headers;
use crate::respond;
use crate::seats::Seat;
use crate::streams::Streams;
use crate::top::Top;
use axum::response::Response;
use hyper::{Method, Request, StatusCode};
use serde_json::json;
use std::io;
use std::sync::Arc;
use std::time::Instant;
use target::{Resource, Target};
use tidewater_auth::{Authority, Grant};
use tidewater_catalog::{Forward, Routed, Router, Tried};
use tidewater_hrana::Batons;
use tidewater_live::Live;
use tidewater_model::config::Role;
use tidewater_model::sql::{Access, SqlReply, SqlRequest};
use tidewater_model::{AppId, Code, DbId, Error, Moment, NodeId, Result, Timestamp};
use tidewater_sync::phones::Phones;

pub struct Databases {
    router: Router,
    past: past::Past,
    live: Live,
    phones: Phones,
    python: python::PythonGate,
    pub streams: Streams,
    authority: Authority,
    audit: Audit,
    batons: Batons,
    admission: Arc<Admission>,
    top: Arc<Top>,
    home_seconds: metrics::Histogram,
    past_seconds: metrics::Histogram,
}

/// What a token allows at one target.
struct Rights {
    access: Access,
    /// The only database that the request may run on.
    db: Option<DbId>,
    /// Only a database's own tokens can be revoked through it.
    issued_at: Option<Timestamp>,
    earliest: Option<Timestamp>,
    app: Option<AppId>,
    /// Set for a read of the past, which is recorded.
    reader: Option<Arc<Grant>>,
}

impl Rights {
    fn of(grant: &Grant, target: &Target<'_>) -> Result<Self> {
        let (access, db) = grant.database_access(&target.name)?;
        let access = if target.moment.is_some() { Access::ReadOnly } else { access };
        let reader = target.moment.map(|_| Arc::new(grant.clone()));
        Ok(Self {
            access,
            db,
            issued_at: db.map(|_| grant.revocable_after()),
            earliest: grant.earliest(),
            app: grant.only_app(),
            reader,
        })
    }

    /// Tells the database what the request may do there.
    fn stamp(&self, target: &Target<'_>, request: &mut SqlRequest) {
        request.version = target.version;
        request.access = self.access;
        request.token_issued_at = self.issued_at;
        request.token_earliest = self.earliest;
        request.token_app = self.app;
    }
}

struct Answer {
    reply: SqlReply,
    /// Both are `None` for the past.
    db: Option<DbId>,
    ran_on: Option<NodeId>,
}

impl From<Routed> for Answer {
    fn from(Routed { reply, db, leader }: Routed) -> Self {
        Self { reply, db: Some(db), ran_on: Some(leader) }
    }
}

/// Only a stored reply can differ, and a client must not be able to stop the node with one.
fn check_count(answer: Answer, commands: usize) -> Result<Answer> {
    if answer.reply.results.len() != commands {
        return Err(Error::reused_key());
    }
    Ok(answer)
}

fn forward(headers: &Headers<'_>) -> Result<Forward> {
    match headers.forward {
        None => Ok(Forward::Allowed),
        Some(value) if value.eq_ignore_ascii_case(b"never") => Ok(Forward::Never),
        Some(_) => Err(Code::BadRequest.error("Tidewater-Forward can only be `never`")),
    }
}

impl Databases {
    pub fn new(
        router: Router,
        authority: Authority,
        audit: Audit,
        admission: Arc<Admission>,
        top: Arc<Top>,
    ) -> io::Result<Self> {
        let secret = tidewater_auth::baton_key(&router.net().config().keys)?;
        let batons = Batons::new(secret);
        let seconds = |at| metrics::histogram!("tidewater_sql_request_seconds", "at" => at);
        Ok(Self {
            past: past::Past::new(router.clone()),
            live: Live::start(router.clone())?,
            phones: Phones::start(router.clone(), &secret)?,
            python: python::PythonGate::start(router.clone())?,
            streams: Streams::start(authority.clone()),
            home_seconds: seconds("home"),
            past_seconds: seconds("past"),
            router,
            authority,
            audit,
            batons,
            admission,
            top,
        })
    }

    pub async fn answer(
        self: &Arc<Self>,
        request: Request<RequestBody>,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let (head, body) = request.into_parts();
        let (path, headers) = (head.uri.path(), Headers::from(&head.headers));
        if head.method == Method::POST && !is_of_sync(path) {
            let idempotency_key = headers.idempotency_key.or(once::key_in(head.uri.query()));
            let headers = Headers { idempotency_key, ..headers };
            return self.post(path, &headers, Posted::Arriving(body)).await.map(Response::from);
        }
        let ((target, resource), forward) = (Target::parse(path, &headers)?, forward(&headers)?);
        if resource == Resource::Root && crate::upgrade::is_requested(&head.headers) {
            let target = target.into_owned();
            let request = Request::from_parts(head, body);
            return websocket::accept(self.clone(), request, target, forward, seat);
        }
        if let (Resource::Phone(path), &Method::POST) = (resource, &head.method) {
            return Box::pin(self.phone((&head, body), target, path, seat)).await;
        }
        if let Resource::Sync(path) = resource {
            return Box::pin(self.sync(&head, &target, path)).await;
        }
        if (resource, &head.method) == (Resource::Changes, &Method::GET) {
            return Box::pin(self.changes(&head, &target, seat)).await;
        }
        Rights::of(&self.authority.verify(headers.bearer())?, &target)?;
        match (resource, &head.method) {
            (Resource::Probe, &Method::GET) => Ok(respond::json(StatusCode::OK, "{}")),
            (Resource::Edges, &Method::GET) => Ok(respond::json(StatusCode::OK, self.edges())),
            _ => Err(target::no_such_path()),
        }
    }

    /// Where clients find each edge. Replies name their database's leader by these ids. With the
    /// regions of each jurisdiction, a client can keep its requests inside its own.
    fn edges(&self) -> String {
        let config = self.router.net().config();
        let edges = config.with_role(Role::Edge);
        let edges =
            edges.map(|it| json!({"id": it.id.0, "region": it.region, "url": config.url(it)}));
        json!({
            "region": self.router.net().my_config().region,
            "edges": Vec::from_iter(edges),
            "jurisdictions": Vec::from_iter(config.jurisdictions.0.iter().map(|(_, regions)| regions)),
        })
        .to_string()
    }

    async fn run(
        &self,
        target: &Target<'_>,
        rights: &Rights,
        forward: Forward,
        request: SqlRequest,
        tried: Option<Box<Tried>>,
    ) -> Result<Answer> {
        let second_try = rollback::on_empty_transaction(&request);
        let keyless = once::without_key(&request).map(Box::new);
        match (self.send(target, rights, forward, request, tried).await, second_try, keyless) {
            (Err(error), _, Some(request)) if once::refuses_key(&error) => {
                Box::pin(self.send(target, rights, forward, *request, None)).await
            }
            (Err(error), Some(request), _) if error.code == Code::Conflict => {
                let mut answer =
                    Box::pin(self.send(target, rights, forward, request, None)).await?;
                drop(answer.reply.results.remove(0));
                Ok(answer)
            }
            (answer, ..) => answer,
        }
    }

    /// No row leaves until the read is on record.
    async fn read_past(
        &self,
        name: &str,
        moment: Moment,
        only: Option<DbId>,
        reader: &Grant,
        request: SqlRequest,
    ) -> Result<SqlReply> {
        let reply = self.past.run(name, moment, only, reader.earliest(), request).await?;
        if !reply.results.is_empty() {
            let mut entry = Entry::new("read", reader);
            entry.db = Some(name.into());
            entry.details.insert("at".into(), moment.to_string().into());
            entry.details.insert("lsn".into(), reply.position.lsn.0.into());
            self.audit.record(entry).await?;
        }
        Ok(reply)
    }

    async fn send(
        &self,
        target: &Target<'_>,
        rights: &Rights,
        forward: Forward,
        mut request: SqlRequest,
        tried: Option<Box<Tried>>,
    ) -> Result<Answer> {
        let commands = request.commands.len();
        rights.stamp(target, &mut request);
        let _memory = claim_for_statements(&target.name, &request)?;
        let answer = if let Some((moment, reader)) = target.moment.zip(rights.reader.as_ref()) {
            let start = Instant::now();
            let read = self.read_past(&target.name, moment, rights.db, reader, request);
            let reply = Box::pin(read).await;
            self.past_seconds.record(start.elapsed());
            Answer { reply: reply?, db: None, ran_on: None }
        } else {
            self.send_home(&target.name, rights.db, request, forward, tried).await?.into()
        };
        check_count(answer, commands)
    }
}
