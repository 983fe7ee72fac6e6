//! The paths under a database's URL from which sync clients download it.
//!
//! Each request first runs a statement at the home, so it is refused whenever a read would be, and
//! the database upgrades whenever it would for one.

use super::target::{SyncPath, Target, no_such_path};
use super::{Databases, Rights};
use crate::body::RequestBody;
use crate::headers::Headers;
use crate::respond;
use crate::seats::Seat;
use axum::body::Body;
use axum::response::Response;
use futures::StreamExt;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use serde_json::json;
use std::sync::Arc;
use tidewater_catalog::Forward;
use tidewater_live::Wanted;
use tidewater_model::sql::{Access, SqlRequest, Statement};
use tidewater_model::{Code, Lsn, Result};
use tidewater_sync::libsql::{self, Frames};
use tidewater_sync::turso::Pull;
use tidewater_sync::{Download, Features, Subject, Synced, advise};
use tokio::time::{Instant, sleep_until};

struct Call<'a> {
    databases: &'a Databases,
    target: &'a Target<'a>,
    token: Option<&'a str>,
    path: SyncPath,
}

impl Databases {
    pub(super) async fn sync(
        &self,
        (head, body): (&Parts, RequestBody),
        target: &Target<'_>,
        path: SyncPath,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let call =
            Call { databases: self, target, token: Headers::from(&head.headers).bearer(), path };
        call.rights()?;
        let mut response = match (path, &head.method) {
            _ if target.moment.is_some() => {
                let message = "the past can't be synced: leave /at/ out of the URL, or export it";
                return Err(Code::BadRequest.error(message));
            }
            (SyncPath::Pull, &Method::POST) => call.pull(body, seat).await.map_err(advise)?,
            (SyncPath::Frames { .. }, &Method::POST) => return Err(libsql::no_raw_pages()),
            (SyncPath::Frames { generation, first }, &Method::GET) => {
                match libsql::frames(call.admit().await?, generation, first).await? {
                    Frames::Transaction(frames) => call.send(frames),
                    Frames::End { generation } => {
                        let body = json!({"generation": generation});
                        respond::json(StatusCode::BAD_REQUEST, body.to_string())
                    }
                }
            }
            (SyncPath::Info, &Method::GET) => {
                let generation = libsql::generation(&call.admit().await?).await?;
                respond::json(StatusCode::OK, json!({"current_generation": generation}).to_string())
            }
            (SyncPath::Export, &Method::GET) => binary(libsql::empty_file().into()),
            _ => return Err(no_such_path()),
        };
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(response)
    }
}

impl Call<'_> {
    fn rights(&self) -> Result<Rights> {
        Rights::of(&self.databases.authority.verify(self.token)?, self.target)
    }

    async fn admit(&self) -> Result<Synced> {
        let (Self { databases, target, .. }, rights) = (self, self.rights()?);
        let admitted = databases.admission.admit(&target.name)?;
        let read = SqlRequest::internal(Statement::new("SELECT 1", Vec::new()));
        let mut answer = databases.send(&admitted, target, &rights, Forward::Allowed, read).await?;
        answer.reply.results.remove(0)?;
        let (name, db) = (Arc::from(&*target.name), answer.db.expect("it ran at a home"));
        let wanted = Wanted { name, db: Some(db), ..Wanted::default() };
        let (mut position, mut version) = (answer.reply.position, target.version);
        if version.is_none() {
            let (_, standing) = databases.live.stand(&wanted).await?;
            (position, version) = (standing.position, Some(standing.version).filter(|it| it.0 > 0));
        }
        let features = match self.path {
            SyncPath::Pull => Features::OF_TURSO,
            _ => Features::of_libsql(rights.earliest.is_none()),
        };
        let history = position.epoch.last_outranking();
        let subject = Subject { name: wanted.name, db, history, version, features };
        Ok(Synced { router: databases.router.clone(), subject, lsn: position.lsn })
    }

    async fn pull(&self, mut body: RequestBody, seat: Arc<Seat>) -> Result<Response> {
        let mut held = self.databases.admission.hold(&*self.target.name);
        let pull = Pull::parse(&body.read(&mut held).await?)?;
        let deadline = Instant::now() + pull.patience();
        loop {
            let synced = self.admit().await?;
            let updates = pull.updates(&synced).await?;
            if let Some(lsn) = updates.none_until().filter(|_| Instant::now() < deadline) {
                let _place = self.databases.streams.admit(self.token, seat.clone())?;
                tokio::select! {
                    changed = self.until_changed(&synced.subject, lsn) => match changed {
                        Err(error) if error.code != Code::PastRetention => return Err(error),
                        _ => continue,
                    },
                    () = sleep_until(deadline) => {}
                    () = seat.closing() => {}
                }
            }
            if self.rights()?.access != Access::ReadOnly {
                updates.check_layout(&self.databases.live, &synced.subject).await?;
            }
            return Ok(self.send(updates.download(synced)));
        }
    }

    async fn until_changed(&self, subject: &Subject, lsn: Lsn) -> Result<()> {
        let Subject { name, db, version, .. } = subject.clone();
        let wanted = Wanted { name, db: Some(db), version, after: Some(lsn), ..Wanted::default() };
        self.databases.live.follow(wanted).await?.next().await.map(drop)
    }

    /// The download breaks off once its token no longer holds.
    fn send(&self, download: Download) -> Response {
        let (authority, token) = (self.databases.authority.clone(), self.token.map(String::from));
        let checked = download.map(move |piece| authority.verify(token.as_deref()).and(piece));
        binary(Body::from_stream(checked))
    }
}

fn binary(body: Body) -> Response {
    let mut response = Response::new(body);
    let kind = HeaderValue::from_static("application/octet-stream");
    response.headers_mut().insert(CONTENT_TYPE, kind);
    response
}
