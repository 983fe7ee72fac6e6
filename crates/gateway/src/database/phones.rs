//! `POST /db/DB/sync/`: the calls of `@tidewater/sync`.

use super::sync::no_past;
use super::target::{PhonePath, Target};
use super::{Answer, Databases, Rights};
use crate::body::RequestBody;
use crate::headers::Headers;
use crate::respond;
use crate::seats::Seat;
use axum::response::Response;
use futures::{FutureExt, StreamExt};
use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use std::sync::Arc;
use tidewater_catalog::Forward;
use tidewater_model::sql::{Access, SqlRequest, Statement};
use tidewater_model::{Code, DbId, Result};
use tidewater_sync::phones::{Caller, MEDIA_TYPE};

/// One call's way to its database.
struct Route {
    databases: Arc<Databases>,
    target: Target<'static>,
    token: Option<String>,
}

impl Route {
    /// The token is checked for each request, since a call may last longer than it does.
    async fn run(&self, db: Option<DbId>, request: SqlRequest) -> Result<Answer> {
        let Self { databases, target, token } = self;
        let mut rights =
            Rights::of(&databases.authority.verify(token.as_deref())?.for_sync().0, target)?;
        rights.db = db.or(rights.db);
        let _admitted = databases.admission.admit(&target.name)?;
        let target = Target { version: request.version, ..target.clone() };
        databases.send(&target, &rights, Forward::Allowed, request, None).await
    }

    /// It runs a query first, so it is refused whenever a read would be, and the database upgrades
    /// whenever it would for one.
    async fn into_caller(self, user: Option<Arc<str>>) -> Result<Caller> {
        let (name, version) = (Arc::from(&*self.target.name), self.target.version);
        let read = SqlRequest::single(Statement::new("SELECT 1", Vec::new()));
        // A read of an earlier version leaves the database as it is, and so under its former rules.
        if user.is_some() && version.is_some() {
            self.run(None, read.clone()).await?;
        }
        let mut answer = self.run(None, SqlRequest { version, ..read }).await?;
        answer.reply.results.remove(0)?;
        let (db, route) = (answer.db.expect("it ran at a home"), Arc::new(self));
        let run = move |request| {
            let route = route.clone();
            async move { Ok(route.run(Some(db), request).await?.reply) }.boxed()
        };
        Ok(Caller { name, db, version, user, run: Box::new(run) })
    }
}

impl Databases {
    pub(super) async fn phone(
        self: &Arc<Self>,
        (head, mut body): (&Parts, RequestBody),
        mut target: Target<'_>,
        path: PhonePath,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let token = Headers::from(&head.headers).bearer();
        let (grant, user) = self.authority.verify(token)?.for_sync();
        let rights = Rights::of(&grant, &target)?;
        if target.moment.is_some() {
            return Err(no_past());
        }
        if path == PhonePath::Push && rights.access == Access::ReadOnly {
            return Err(
                Code::ReadOnly.error("this token is read-only: push with one that may write")
            );
        }
        // A file of a retired version can still push, and each transaction names its own version.
        target.version.take_if(|_| path != PhonePath::Pull);
        let mut held = self.admission.hold(target.name.to_string());
        let body = body.read(&mut held).await?;
        let route = Route {
            databases: self.clone(),
            target: target.into_owned(),
            token: token.map(String::from),
        };
        let caller = route.into_caller(user).await?;
        let json = match path {
            PhonePath::Push => self.phones.push(caller, body).await?,
            PhonePath::TursoCursor => self.phones.turso_cursor(caller, &body).await?,
            PhonePath::Pull => {
                let place = self.streams.admit(token, seat.clone())?;
                let closing = async move { seat.closing().await }.boxed();
                let lines = self.phones.pull(caller, body, closing).await?;
                let lines = lines
                    .inspect(move |_| {
                        let _held = &place;
                    })
                    .boxed();
                let mut response = Response::new(self.download(token, lines));
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
                response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
                return Ok(response);
            }
        };
        Ok(respond::json(StatusCode::OK, json))
    }
}
