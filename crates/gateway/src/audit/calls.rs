//! Which management calls go in the audit trail, and what is kept of each.

use super::{Audit, Entry, Outcome};
use axum::extract::Query;
use axum::response::Response;
use hyper::Request;
use percent_encoding::percent_decode_str;
use serde_json::{Map, Value};
use tidewater_auth::Grant;
use tidewater_model::{Code, Error, Result};

/// A secret, and what may quote users' data, which would outlast an erasure here.
const NEVER_KEPT: [&str; 4] = ["token", "sql", "key", "schema"];
/// The parts of a restore's reply that name the two states.
const STATES: [&str; 2] = ["restored", "current"];
const MOST_DETAILS: usize = 32;
const DETAIL_BYTES: usize = 512;
/// How deep a detail's JSON may go. A state is an object in an object.
const DETAIL_DEPTH: usize = 3;

/// A call that is to be recorded.
///
/// The path is the call's own. Its query and body are only the caller's word until the handler has
/// taken them, so until then they are kept apart, and file the entry under no database or app.
pub struct Audited {
    entry: Entry,
    caller: Grant,
    query: Vec<(String, String)>,
}

impl Audited {
    /// `request` has passed the check of its token.
    pub fn of<Body>(request: &Request<Body>) -> Option<Self> {
        let path = request.uri().path().split('/').skip(1);
        let path: Vec<_> = path.map(|part| percent_decode_str(part).decode_utf8_lossy()).collect();
        let path: Vec<&str> = path.iter().map(|part| &**part).collect();
        let (action, subjects): (_, &[_]) = match (request.method().as_str(), &path[..]) {
            ("GET", ["v1", "history", db, "export"]) => ("export", &[("db", db)]),
            ("GET", ["v1", "history", db, route, ..]) => ("read", &[("db", db), ("route", route)]),
            ("POST", ["v1", "history", db, it @ ("restore" | "fork" | "verify")]) => {
                (*it, &[("db", db)])
            }
            ("PUT", ["v1", "history", db, "import", _]) => ("import", &[("db", db)]),
            ("DELETE", ["v1", "databases", db]) => ("delete", &[("db", db)]),
            ("POST", ["v1", "databases", db, it @ ("move" | "mend" | "erase")]) => {
                (*it, &[("db", db)])
            }
            ("PUT", ["v1", "apps", app, "versions", _]) => ("release", &[("app", app)]),
            ("GET", ["v1", "apps", app, it @ "changes"]) => {
                ("query", &[("app", app), ("route", it)])
            }
            ("PUT", ["v1", "apps", app, it @ "python-libsql"]) => (*it, &[("app", app)]),
            ("PUT", ["v1", "databases", db, it @ "python-libsql"]) => (*it, &[("db", db)]),
            ("POST", ["v1", "apps", app, "rollout"]) => ("rollout", &[("app", app)]),
            ("POST", ["v1", "apps", app, route @ "dry-run"]) => {
                ("read", &[("app", app), ("route", route)])
            }
            ("POST", ["v1", "cluster", it @ ("vouch" | "finalize")]) => (*it, &[]),
            ("POST", ["v1", "tokens"]) => ("token", &[]),
            ("POST", ["v1", "tokens", "revoke"]) => ("revoke", &[]),
            ("POST", ["v1", "lake", it @ ("query" | "write-off" | "reseed" | "reshard")]) => {
                (*it, &[])
            }
            ("GET", ["iceberg", "v1", .., "namespaces", app, "tables", table]) => {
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
        let caller = request.extensions().get::<Grant>()?.clone();
        let mut entry = Entry::new(action, &caller);
        entry.note(subjects.iter().map(|(key, name)| (key.to_string(), (**name).into())));
        // Only these handlers refuse a query that has anything which they don't take.
        let takes_query = request.method() == "GET" && ["history", "apps"].contains(&path[1]);
        let query = Query::try_from_uri(request.uri()).ok().filter(|_| takes_query);
        Some(Self { entry, caller, query: query.map(|query| query.0).unwrap_or_default() })
    }

    pub async fn run(
        self,
        audit: &Audit,
        body: &[u8],
        call: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        let Self { mut entry, caller, query } = self;
        audit.date(&mut entry);
        let mut asked = Map::from_iter(query.into_iter().map(|(key, text)| (key, text.into())));
        if takes_body(&entry) && !body.trim_ascii().is_empty() {
            // A handler would also take its fields as an array, in which they have no names.
            asked = serde_json::from_slice(body).map_err(|error| {
                Code::BadRequest.error(format!("the body is not valid: {}", brief(&error)))
            })?;
        }
        let is_trial =
            |(action, field)| entry.action == action && asked.get(field) == Some(&true.into());
        if [("restore", "preview"), ("mend", "dry_run")].into_iter().any(is_trial) {
            entry.action = "read".into();
        }
        if entry.action == "erase" && asked.get("yes") != Some(&true.into()) {
            return call.await;
        }
        // These have no effect until their replies leave.
        if !["read", "export", "query", "token"].contains(&&*entry.action) {
            return record_change(audit, entry, asked, call).await;
        }
        let mut response = call.await?;
        if response.status().is_success() {
            entry.note(asked);
            if entry.action == "token" {
                response = entry.note_reply(response).await?;
            }
            audit.record(entry).await?;
        } else if entry.action == "query" && matches!(response.status().as_u16(), 400 | 413) {
            // Its error may quote any value that it read.
            let app = asked.remove("app");
            let app =
                app.filter(|app| app.as_str().is_some_and(|it| caller.check_lake(it).is_ok()));
            entry.note(app.map(|app| ("app".into(), app)));
            entry.note([("failed".into(), true.into())]);
            audit.record(entry).await?;
        }
        Ok(response)
    }
}

/// The others ignore theirs, so there it could only mislead.
fn takes_body(entry: &Entry) -> bool {
    match &*entry.action {
        "query" => entry.app.is_none(),
        "read" | "export" | "import" | "delete" | "reopen" | "drain" | "declare-dead" | "add" => {
            false
        }
        _ => true,
    }
}

/// The parser quotes what it didn't expect, however long that is.
fn brief(error: &serde_json::Error) -> String {
    error.to_string().chars().take(300).collect()
}

async fn record_change(
    audit: &Audit,
    mut entry: Entry,
    asked: Map<String, Value>,
    call: impl Future<Output = Result<Response>>,
) -> Result<Response> {
    let mut begun = Entry { outcome: Outcome::Unknown, ..entry.clone() };
    let unchecked: Map<_, _> = kept(asked.clone()).filter(|(_, it)| !it.is_object()).collect();
    begun.details.extend((!unchecked.is_empty()).then(|| ("asked".into(), unchecked.into())));
    audit.record(begun).await?;
    let mut response = call.await;
    entry.outcome = match response.as_ref().map(|response| response.status().as_u16()) {
        Ok(200..=299) => Outcome::Done,
        Ok(504) | Err(Error { code: Code::OutcomeUnknown, .. }) => Outcome::Unknown,
        _ => Outcome::Refused,
    };
    let is_refused = entry.outcome == Outcome::Refused;
    if !is_refused {
        entry.note(asked);
    }
    if entry.outcome == Outcome::Done {
        response = Ok(entry.note_reply(response?).await?);
    }
    // The call has had its effect, and the first entry stands if this one is lost.
    if audit.record_outcome(entry).await.is_ok() && !is_refused {
        audit.hand_over_soon().await;
    }
    response
}

/// Whether any reader of JSON can take the value as a detail.
pub fn is_shallow(value: &Value) -> bool {
    fn fits(value: &Value, depth: usize) -> bool {
        match value {
            Value::Array(items) => depth > 0 && items.iter().all(|it| fits(it, depth - 1)),
            Value::Object(fields) => depth > 0 && fields.values().all(|it| fits(it, depth - 1)),
            _ => true,
        }
    }
    fits(value, DETAIL_DEPTH)
}

/// The small fields.
fn kept(
    fields: impl IntoIterator<Item = (String, Value)>,
) -> impl Iterator<Item = (String, Value)> {
    let is_kept = |(key, value): &(String, Value)| {
        let is_simple = |value: &Value| !value.is_object() && !value.is_array();
        let is_small = match value {
            Value::Null | Value::Bool(false) => false,
            Value::Object(_) => STATES.contains(&&**key) && is_shallow(value),
            Value::Array(items) => items.len() <= MOST_DETAILS && items.iter().all(is_simple),
            _ => true,
        };
        is_small
            && !NEVER_KEPT.contains(&&**key)
            && key.len() + value.to_string().len() <= DETAIL_BYTES
    };
    fields.into_iter().filter(is_kept).take(MOST_DETAILS)
}

impl Entry {
    async fn note_reply(&mut self, response: Response) -> Result<Response> {
        let (head, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await;
        let body = body.map_err(|error| Code::OutcomeUnknown.error(error.to_string()))?;
        self.note(serde_json::from_slice::<Map<_, _>>(&body).unwrap_or_default());
        Ok(Response::from_parts(head, body.into()))
    }

    /// Keeps the small fields. The first to name a database or an app stands.
    fn note(&mut self, fields: impl IntoIterator<Item = (String, Value)>) {
        for (key, value) in kept(fields) {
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
