//! `GET /db/DB/changes?after=LSN`: a database's committed transactions, as server-sent events.

use super::target::Target;
use super::{Databases, Rights};
use crate::audit::Entry;
use crate::headers::Headers;
use crate::seats::Seat;
use axum::body::Body;
use axum::extract::Query;
use axum::response::Response;
use futures::{StreamExt, stream};
use hyper::http::request::Parts;
use serde::Deserialize;
use std::sync::Arc;
use tidewater_live::Wanted;
use tidewater_live::events::{DATABASE_ID, LAST_EVENT_ID};
use tidewater_model::follow::reload;
use tidewater_model::{Code, DbId, Error, Lsn, Result};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    after: Option<String>,
    /// The database that the cursor is of.
    db_id: Option<DbId>,
    /// An `EventSource` can send no headers.
    #[serde(alias = "access_token", alias = "authToken")]
    token: Option<String>,
}

impl Databases {
    pub(super) async fn changes(
        &self,
        head: &Parts,
        target: &Target<'_>,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let options = Query::<Options>::try_from_uri(&head.uri);
        let options = options.map_err(|error| Code::BadRequest.error(error.body_text()))?;
        let token = Headers::from(&head.headers).bearer().or(options.token.as_deref());
        let grant = self.authority.verify(token)?;
        let rights = Rights::of(&grant, target)?;
        if target.moment.is_some() {
            let message = "the past has no changes: leave /at/ out of the URL, and give ?after=LSN";
            return Err(Code::BadRequest.error(message));
        }
        let after = cursor(head, options.after.as_deref())?;
        let place = self.streams.admit(token, seat)?;
        let wanted = Wanted {
            name: target.name.as_ref().into(),
            after,
            version: target.version,
            db: rights.db,
            token_issued_at: rights.issued_at,
            token_earliest: rights.earliest,
            token_app: rights.app,
        };
        let follower = self.live.follow(wanted).await?;
        let (db, position) = (follower.db(), follower.standing().position);
        match (options.db_id.or(rights.db), after) {
            (Some(meant), _) if meant != db => {
                return Err(reload(format_args!("{} is not database {meant}", target.name)));
            }
            (None, Some(after)) => self.live.check_unambiguous(&target.name, db, after).await?,
            _ => {}
        }
        let mut pieces = follower.into_events(after.is_none()).await?;
        if let Some(after) = after.filter(|after| *after < position.lsn) {
            let mut entry = Entry::new("watch", &grant);
            entry.db = Some(target.name.to_string());
            entry.details.insert("after".into(), after.0.into());
            self.audit.record(entry).await?;
        }
        let pieces = stream::poll_fn(move |context| pieces.poll_recv(context));
        let mut response = place.serve(Body::from_stream(pieces.map(Ok::<_, Error>)));
        let position = position.to_string().try_into().expect("it has only digits and a dot");
        response.headers_mut().insert("tidewater-position", position);
        response.headers_mut().insert(DATABASE_ID, db.0.into());
        Ok(response)
    }
}

fn cursor(head: &Parts, after: Option<&str>) -> Result<Option<Lsn>> {
    let last = head.headers.get(LAST_EVENT_ID).map(|it| String::from_utf8_lossy(it.as_bytes()));
    let Some(text) = last.as_deref().filter(|it| !it.is_empty()).or(after) else { return Ok(None) };
    text.parse().map(|lsn| Some(Lsn(lsn))).map_err(|_| {
        let text: String = text.chars().take(40).collect();
        Code::BadRequest.error(format!("{text:?} is not an LSN: give the id of the last event"))
    })
}
