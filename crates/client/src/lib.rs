//! A small blocking client for a node's public interface, in plain JSON values.

pub mod events;
pub mod hrana;
pub mod json;

use anyhow::Context;
use hrana::{Cell, Request};
use reqwest::Method;
use reqwest::blocking::{RequestBuilder, Response};
use reqwest::header::{HeaderMap, HeaderName};
use serde_json::{Value, json};
use std::path::Path;
use std::time::{Duration, Instant};
use tidewater_model::Code;

#[derive(Clone)]
pub struct Client {
    pub url: String,
    http: reqwest::blocking::Client,
    headers: HeaderMap,
    token: Option<String>,
    timeout: Option<Duration>,
}

/// A refusal from the server, a failed statement, or with status 0 no answer at all.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Failure {
    pub status: u16,
    pub code: String,
    pub message: String,
}

pub struct Reply {
    pub body: Value,
    pub headers: HeaderMap,
}

type Result<T> = std::result::Result<T, Failure>;

impl Client {
    pub fn new(url: &str) -> Self {
        Self::trusting(url, None).expect("a plain HTTP client")
    }

    /// For a cluster whose certificates come from the authority in this file.
    pub fn trusting(url: &str, authority: Option<&Path>) -> anyhow::Result<Self> {
        let mut http = reqwest::blocking::Client::builder()
            .no_proxy()
            .tls_built_in_root_certs(url.to_ascii_lowercase().starts_with("https"))
            .timeout(None)
            .connect_timeout(Duration::from_secs(10))
            .pool_idle_timeout(Duration::from_secs(10));
        if let Some(file) = authority {
            let pem =
                std::fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
            http = http.add_root_certificate(reqwest::Certificate::from_pem(&pem)?);
        }
        let (headers, timeout) = (HeaderMap::new(), Some(Duration::from_secs(300)));
        Ok(Self { url: url.into(), http: http.build()?, token: None, headers, timeout })
    }

    /// The same client, for another node.
    pub fn at(&self, url: &str) -> Self {
        Self { url: url.into(), ..self.clone() }
    }

    pub fn with_header(&self, name: &str, value: &str) -> Self {
        let mut client = self.clone();
        let name: HeaderName = name.parse().expect("a header's name");
        client.headers.insert(name, value.parse().expect("a header's value"));
        client
    }

    /// A request that takes longer has an unknown outcome.
    pub fn with_timeout(&self, timeout: impl Into<Option<Duration>>) -> Self {
        Self { timeout: timeout.into(), ..self.clone() }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self.clone() }
    }

    /// For a body or a reply that isn't JSON. Pass it to [`send`].
    pub fn prepare(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        let request = self.token.iter().fold(request, RequestBuilder::bearer_auth);
        self.timeout
            .into_iter()
            .fold(request, RequestBuilder::timeout)
            .headers(self.headers.clone())
    }

    pub fn request(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Reply> {
        let reply = send(body.into_iter().fold(self.prepare(method, path), RequestBuilder::json))?;
        Ok(Reply { headers: reply.headers().clone(), body: json_or_text(reply)? })
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        Ok(self.request(Method::GET, path, None)?.body)
    }

    pub fn put(&self, path: &str, body: Value) -> Result<Value> {
        Ok(self.request(Method::PUT, path, Some(&body))?.body)
    }

    pub fn post(&self, path: &str, body: Value) -> Result<Value> {
        Ok(self.request(Method::POST, path, Some(&body))?.body)
    }

    pub fn delete(&self, path: &str) -> Result<Value> {
        Ok(self.request(Method::DELETE, path, None)?.body)
    }

    pub fn publish(&self, app: &str, version: u32, sql: &str) -> Result<Value> {
        self.put(&format!("/v1/apps/{app}/versions/{version}"), json!({"sql": sql}))
    }

    pub fn create(&self, db: &str, region: &str, app: Option<&str>) -> Result<Value> {
        self.put(&format!("/v1/databases/{db}"), json!({"region": region, "app": app}))
    }

    /// Creates databases, each a `{"name", "region", "app"}`. Fails if any of them does.
    pub fn create_all(&self, databases: &[Value]) -> Result<()> {
        let reply = self.post("/v1/databases", json!({"databases": databases}))?;
        reply["failed"].get(0).map_or(Ok(()), |failed| Err(Failure::new(200, failed)))
    }

    pub fn move_to(&self, db: &str, region: &str) -> Result<Value> {
        self.post(&format!("/v1/databases/{db}/move"), json!({"region": region}))
    }

    /// Runs one statement on a new stream, and returns its rows. `db` is what follows `/db/`, such as
    /// `acme` or `acme/at/12`. Values are spelled as in [`Cell::to_json`], both ways.
    pub fn execute(&self, db: &str, sql: &str, args: &[Value]) -> Result<Value> {
        let args = args.iter().map(|arg| Cell::from_json(arg).expect("an SQL value")).collect();
        Ok(json!(self.stream(db).run_last(Request::execute(sql, args))?.table().rows))
    }

    pub fn sql(&self, db: &str, sql: &str) -> Result<Value> {
        self.execute(db, sql, &[])
    }

    /// Runs statements separated by semicolons.
    pub fn script(&self, db: &str, sql: &str) -> Result<()> {
        self.stream(db).run_last(Request::Sequence { sql }).map(drop)
    }

    /// SQL across an app's databases. `at` is a snapshot id, a time, or null for the newest.
    pub fn query(&self, app: &str, sql: &str, at: Value) -> Result<Value> {
        self.post("/v1/lake/query", json!({"app": app, "sql": sql, "at": at}))
    }

    /// Repeats a call for up to a minute, while it is refused with "send it again".
    pub fn patiently<T>(&self, call: impl Fn(&Self) -> Result<T>) -> Result<T> {
        repeat(Duration::from_secs(60), Failure::is_transient, || call(self))
    }

    /// For a call that is safe to repeat: also repeats it after an unknown outcome, for longer.
    pub fn persistently<T>(&self, call: impl Fn(&Self) -> Result<T>) -> Result<T> {
        repeat(Duration::from_secs(300), Failure::may_pass, || call(self))
    }
}

/// Any status but a success is a failure.
pub fn send(request: RequestBuilder) -> Result<Response> {
    let reply = request.send()?;
    match reply.status() {
        status if status.is_success() => Ok(reply),
        status => Err(Failure::new(status.as_u16(), &json_or_text(reply)?)),
    }
}

fn json_or_text(reply: Response) -> Result<Value> {
    let text = reply.text()?;
    Ok(json::parse(&text).unwrap_or(Value::String(text)))
}

/// Repeats a call for up to `time`, while it fails in a way that may pass.
pub fn repeat<T>(
    time: Duration,
    mut may_pass: impl FnMut(&Failure) -> bool,
    mut call: impl FnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + time;
    loop {
        match call() {
            Err(failure) if may_pass(&failure) && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(100));
            }
            done => return done,
        }
    }
}

impl Failure {
    /// From the body of a refusal, or the error of a statement.
    pub fn new(status: u16, body: &Value) -> Self {
        let message = body["message"].as_str().map_or_else(|| body.to_string(), String::from);
        Self { status, code: body["code"].as_str().unwrap_or_default().into(), message }
    }

    /// The request was answered with something that Tidewater would not send.
    fn unreadable(cause: impl std::fmt::Display) -> Self {
        let message = format!("the reply can't be read, so the outcome is unknown: {cause}");
        Self { status: 200, code: Code::OutcomeUnknown.name().into(), message }
    }

    pub fn is(&self, code: Code) -> bool {
        self.code == code.name()
    }

    /// Whether nothing was applied, and the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        serde_json::from_value(json!(self.code)).is_ok_and(Code::is_transient)
    }

    /// Whether a request that is safe to repeat may succeed later.
    pub fn may_pass(&self) -> bool {
        self.is_transient() || self.is(Code::OutcomeUnknown)
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let code = if error.is_connect() { "UNAVAILABLE" } else { "OUTCOME_UNKNOWN" };
        Self { status: 0, code: code.into(), message: format!("{:#}", anyhow::Error::new(error)) }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for Failure {}
