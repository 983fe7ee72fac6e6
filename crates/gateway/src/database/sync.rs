//! The paths under a database's URL from which libSQL's replicas download it.
//!
//! Each request first runs a statement at the home, so it is refused whenever a read would be, and
//! the database upgrades whenever it would for one.

use super::target::{SyncPath, Target, no_such_path};
use super::{Databases, Rights};
use crate::headers::Headers;
use crate::respond;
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
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{Code, Error, Result};
use tidewater_sync::libsql::{self, Frames};
use tidewater_sync::{Download, Features, Subject, Synced};

struct Call<'a> {
    databases: &'a Databases,
    target: &'a Target<'a>,
    token: Option<&'a str>,
}

impl Databases {
    pub(super) async fn sync(
        &self,
        head: &Parts,
        target: &Target<'_>,
        path: SyncPath,
    ) -> Result<Response> {
        let call = Call { databases: self, target, token: Headers::from(&head.headers).bearer() };
        let may_end_a_write = matches!(path, SyncPath::Frames { .. }) && head.method == Method::GET;
        match call.rights() {
            Err(cause) if may_end_a_write => return Ok(after_a_write(cause)),
            rights => rights?,
        };
        let mut response = match (path, &head.method) {
            _ if target.moment.is_some() => return Err(no_past()),
            (SyncPath::Frames { .. }, &Method::POST) => return Err(libsql::no_raw_pages()),
            (SyncPath::Frames { generation, first }, &Method::GET) => {
                let frames =
                    async { libsql::frames(call.admit().await?, (generation, first)).await };
                match frames.await {
                    Err(cause) => after_a_write(cause),
                    Ok(Frames::Transaction(frames)) => binary(self.download(call.token, frames)),
                    Ok(Frames::End { generation }) => {
                        let body = json!({"generation": generation});
                        respond::json(StatusCode::BAD_REQUEST, body.to_string())
                    }
                }
            }
            (SyncPath::Info, &Method::GET) => {
                let generation = async { libsql::generation(&call.admit().await?).await };
                respond::json(StatusCode::OK, libsql::info(generation.await).to_string())
            }
            (SyncPath::Export, &Method::GET) => binary(libsql::empty_file().into()),
            _ => return Err(no_such_path()),
        };
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(response)
    }

    /// The body breaks off once its token no longer holds.
    pub(super) fn download(&self, token: Option<&str>, pieces: Download) -> Body {
        let (authority, token) = (self.authority.clone(), token.map(String::from));
        Body::from_stream(pieces.map(move |piece| authority.verify(token.as_deref()).and(piece)))
    }
}

impl Call<'_> {
    fn rights(&self) -> Result<Rights> {
        Rights::of(&self.databases.authority.verify(self.token)?, self.target)
    }

    async fn admit(&self) -> Result<Synced> {
        let (Self { databases, target, .. }, rights) = (self, self.rights()?);
        let _admitted = databases.admission.admit(&target.name)?;
        let read = SqlRequest::single(Statement::new("SELECT 1", Vec::new()));
        let mut answer = databases.send(target, &rights, Forward::Allowed, read, None).await?;
        answer.reply.results.remove(0)?;
        let (name, db) = (Arc::from(&*target.name), answer.db.expect("it ran at a home"));
        let wanted = Wanted { name, db: Some(db), ..Wanted::default() };
        let (mut position, mut version) = (answer.reply.position, target.version);
        if version.is_none() {
            let (_, standing) = databases.live.stand(&wanted).await?;
            (position, version) = (standing.position, Some(standing.version).filter(|it| it.0 > 0));
        }
        let features = Features::new(rights.earliest.is_none());
        let history = position.epoch.last_outranking();
        let subject = Subject { name: wanted.name, db, history, version, features };
        Ok(Synced { router: databases.router.clone(), subject, lsn: position.lsn })
    }
}

fn after_a_write(cause: Error) -> Response {
    let (status, error) = libsql::after_a_write(cause);
    let status = StatusCode::from_u16(status).expect("every code has a valid status");
    respond::json(status, error.to_json())
}

pub fn no_past() -> Error {
    Code::BadRequest.error("the past can't be synced: leave /at/ out of the URL, or export it")
}

fn binary(body: Body) -> Response {
    let mut response = Response::new(body);
    let kind = HeaderValue::from_static("application/octet-stream");
    response.headers_mut().insert(CONTENT_TYPE, kind);
    response
}
