//! Which management calls go in the audit trail, and what is kept of each.

use super::{Audit, Entry, Outcome};
use axum::extract::Query;
use axum::response::Response;
use hyper::Request;
use percent_encoding::percent_decode_str;
use serde_json::{Map, Value};
use tidewater_auth::Grant;
use tidewater_model::{Code, Result};

/// A secret, and text that may quote users' data.
const NEVER_KEPT: [&str; 2] = ["token", "sql"];
/// The parts of a restore's reply that name the two states.
const STATES: [&str; 2] = ["restored", "current"];
const MOST_DETAILS: usize = 32;
const DETAIL_BYTES: usize = 512;

/// A call that is to be recorded.
pub struct Audited(Entry);

impl Audited {
    /// `request` has passed the check of its token.
    pub fn of<Body>(request: &Request<Body>) -> Option<Self> {
        let path = request.uri().path().split('/').skip(1);
        let path: Vec<_> = path.map(|part| percent_decode_str(part).decode_utf8_lossy()).collect();
        let path: Vec<&str> = path.iter().map(|part| &**part).collect();
        let (action, subjects): (_, &[_]) = match (request.method().as_str(), &path[..]) {
            ("GET", ["v1", "history", db, "export"]) => ("export", &[("db", db)]),
            ("GET", ["v1", "history", db, route, ..]) => ("read", &[("db", db), ("route", route)]),
            ("POST", ["v1", "history", db, it @ ("restore" | "fork")]) => (*it, &[("db", db)]),
            ("PUT", ["v1", "history", db, "import", _]) => ("import", &[("db", db)]),
            ("DELETE", ["v1", "databases", db]) => ("delete", &[("db", db)]),
            ("POST", ["v1", "databases", db, "move"]) => ("move", &[("db", db)]),
            ("PUT", ["v1", "apps", app, "versions", _]) => ("release", &[("app", app)]),
            ("POST", ["v1", "tokens"]) => ("token", &[]),
            ("POST", ["v1", "tokens", "revoke"]) => ("revoke", &[]),
            ("POST", ["v1", "lake", it @ ("query" | "write-off" | "reseed")]) => (*it, &[]),
            ("GET", ["iceberg", "v1", "namespaces", app, "tables", table]) => {
                ("query", &[("app", app), ("table", table)])
            }
            ("POST", ["v1", "regions", region, it @ ("evacuate" | "reopen")]) => {
                (*it, &[("region", region)])
            }
            ("POST", ["v1", "nodes", node, it @ ("add" | "drain" | "declare-dead")]) => {
                (*it, &[("node", node)])
            }
            _ => return None,
        };
        let mut entry = Entry::new(action, request.extensions().get::<Grant>()?);
        entry.note(subjects.iter().map(|(key, name)| (key.to_string(), (**name).into())));
        // Other calls ignore a query, so there it could only mislead.
        if request.method() == "GET"
            && let Ok(Query(asked)) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
        {
            entry.note(asked.into_iter().map(|(key, text)| (key, text.into())));
        }
        Some(Self(entry))
    }

    pub async fn run(
        self,
        audit: &Audit,
        body: &[u8],
        call: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let Self(mut entry) = self;
        // These calls take no body, so there it could only mislead.
        if !["read", "export"].contains(&&*entry.action) {
            entry.note(fields(body));
        }
        if entry.action == "restore" && entry.details.get("preview") == Some(&true.into()) {
            entry.action = "read".into();
        }
        if ["read", "export", "query"].contains(&&*entry.action) {
            let response = call.await?;
            if response.status().is_success() {
                audit.record(entry).await?;
            }
            return Ok(response);
        }
        entry.outcome = Outcome::Unknown;
        audit.record(entry.clone()).await?;
        let mut response = call.await;
        entry.outcome = match response.as_ref().map(|response| response.status().as_u16()) {
            Ok(200..=299) => Outcome::Done,
            Ok(504) => Outcome::Unknown,
            _ => Outcome::Refused,
        };
        if entry.outcome == Outcome::Done {
            let (head, body) = response?.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await;
            let body = body.map_err(|error| Code::OutcomeUnknown.error(error.to_string()))?;
            entry.note(fields(&body));
            response = Ok(Response::from_parts(head, body.into()));
        }
        // The call has had its effect, and the first entry stands if this one is lost.
        let is_refused = entry.outcome == Outcome::Refused;
        if audit.record(entry).await.is_ok() && !is_refused {
            audit.hand_over_soon().await;
        }
        response
    }
}

fn fields(json: &[u8]) -> Map<String, Value> {
    serde_json::from_slice(json).unwrap_or_default()
}

impl Entry {
    /// Keeps the small fields. The first to name a database or an app stands.
    fn note(&mut self, fields: impl IntoIterator<Item = (String, Value)>) {
        for (key, value) in fields {
            let is_simple = |value: &Value| !value.is_object() && !value.is_array();
            let is_small = match &value {
                Value::Null | Value::Bool(false) => false,
                Value::Object(_) => STATES.contains(&&*key),
                Value::Array(items) => items.len() <= MOST_DETAILS && items.iter().all(is_simple),
                _ => true,
            };
            if !is_small
                || NEVER_KEPT.contains(&&*key)
                || key.len() + value.to_string().len() > DETAIL_BYTES
            {
                continue;
            }
            match (&*key, value) {
                ("db", Value::String(name)) => _ = self.db.get_or_insert(name),
                ("app", Value::String(name)) => _ = self.app.get_or_insert(name),
                (_, value) if self.details.len() < MOST_DETAILS => {
                    _ = self.details.insert(key, value)
                }
                _ => {}
            }
        }
    }
}
