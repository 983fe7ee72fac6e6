//! `GET /db/DB/changes?after=LSN`: a database's committed transactions, as server-sent events.

use super::target::Target;
use super::{Databases, Rights};
use crate::audit::Entry;
use crate::headers::Headers;
use crate::seats::Seat;
use crate::streams::keep_trying;
use axum::body::Body;
use axum::extract::Query;
use axum::response::Response;
use futures::{StreamExt, stream};
use hyper::http::request::Parts;
use serde::Deserialize;
use std::sync::Arc;
use tidewater_live::events::LAST_EVENT_ID;
use tidewater_live::{Cursor, Wanted};
use tidewater_model::follow::reload;
use tidewater_model::{Code, Error, Result};

/// The id of a failure that comes before a listener has any cursor. An `EventSource` says that it has
/// opened even so, and its page may then read rows that no later start would lead on from.
const NO_START: &str = "none";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    after: Option<String>,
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
        let last = head.headers.get(LAST_EVENT_ID).map(|it| String::from_utf8_lossy(it.as_bytes()));
        let after = last.as_deref().filter(|it| !it.is_empty()).or(options.after.as_deref());
        let token = Headers::from(&head.headers).bearer().or(options.token.as_deref());
        let stream = self.stream(target, token, after, seat).await;
        stream.or_else(|error| keep_trying(&head.headers, after.unwrap_or(NO_START), error))
    }

    async fn stream(
        &self,
        target: &Target<'_>,
        token: Option<&str>,
        after: Option<&str>,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let has_missed_start = after == Some(NO_START);
        let cursor: Option<Cursor> =
            after.filter(|_| !has_missed_start).map(str::parse).transpose()?;
        let grant = self.authority.verify(token)?;
        let rights = Rights::of(&grant, target)?;
        if target.moment.is_some() {
            let message = "the past has no changes: leave /at/ out of the URL, and give ?after=LSN";
            return Err(Code::BadRequest.error(message));
        }
        let after = cursor.map(|it| it.lsn);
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
        let mut follower = self.live.follow(wanted).await?;
        if has_missed_start {
            return Err(reload("the stream could not begin when it was opened"));
        }
        follower.identify(cursor).await?;
        let position = follower.standing().position;
        let mut pieces = follower.into_events().await?;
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
        Ok(response)
    }
}
