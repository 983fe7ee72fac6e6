//! The cluster that a command talks to, and how its answers are shown.

use anyhow::{Context, Result};
use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};
use tidewater_model::Code;

/// How long a call that is refused with "send it again" is repeated, and how often.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(30), Duration::from_millis(250));
/// The lake is usually this far behind at most, so a shorter wait needs no explanation.
const QUIET_WAIT: Duration = Duration::from_secs(3);

pub struct Remote {
    pub url: String,
    pub json: bool,
    token: Option<String>,
    http: Client,
}

/// An error from the cluster, with its code.
#[derive(Debug)]
pub struct Refused {
    pub code: String,
    pub message: String,
}

impl Refused {
    pub fn from_json(error: &Value) -> Self {
        let text = |key: &str| error[key].as_str().unwrap_or_default().into();
        Self { code: text("code"), message: text("message") }
    }

    pub fn is(error: &anyhow::Error, code: Code) -> bool {
        error.downcast_ref::<Self>().is_some_and(|refused| refused.code == code.name())
    }
}

impl std::fmt::Display for Refused {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for Refused {}

impl Remote {
    pub fn new(url: &str, token: Option<String>, json: bool, http: Client) -> Self {
        Self { url: url.into(), token, json, http }
    }

    /// For a body or a reply that isn't JSON. Pass it to [`Remote::send`].
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    /// Any status but a success becomes a [`Refused`].
    pub fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().map_err(|error| self.explain(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        match response.json::<Value>() {
            Ok(error) if error["code"].is_string() => Err(Refused::from_json(&error).into()),
            _ => anyhow::bail!("{} answered {status}: is it a Tidewater node?", self.url),
        }
    }

    fn explain(&self, error: reqwest::Error) -> anyhow::Error {
        let (url, was_sent) = (&self.url, !error.is_connect());
        let error = anyhow::Error::new(error.without_url());
        // reqwest gives these causes only as text.
        let cause = error.root_cause().to_string();
        error.context(match was_sent {
            false if cause.contains("UnknownIssuer") => {
                format!("can't trust {url}: give the cluster's keys/ca.pem with --ca")
            }
            false => format!(
                "can't reach {url}: start a cluster with `tidewater dev`, or name one with --url"
            ),
            true if cause.contains("invalid HTTP version") => {
                format!("{url} doesn't speak plain HTTP: a real cluster's URL starts with https")
            }
            true => format!("{url} stopped answering, so the outcome is unknown"),
        })
    }

    /// Waits a while for history that isn't complete yet.
    pub fn patiently(&self, request: impl Fn() -> RequestBuilder) -> Result<Response> {
        let (start, mut has_said) = (Instant::now(), false);
        loop {
            match self.send(request()) {
                Err(error) if Refused::is(&error, Code::NotYet) && start.elapsed() < PATIENCE.0 => {
                    if start.elapsed() > QUIET_WAIT && !std::mem::replace(&mut has_said, true) {
                        self.remark(&format!("Still waiting: {error}"));
                    }
                    std::thread::sleep(PATIENCE.1);
                }
                response => return response,
            }
        }
    }

    pub fn call(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Value> {
        let response = self.patiently(|| {
            let request = self.request(method.clone(), path);
            if let Some(body) = body { request.json(body) } else { request }
        });
        parse(&response?.text()?).context("the reply is not JSON")
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, None)
    }

    pub fn put(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::PUT, path, Some(&body))
    }

    pub fn post(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::POST, path, Some(&body))
    }

    /// Prints the reply with `--json`, and otherwise what `text` makes of it.
    pub fn show(&self, reply: &Value, text: impl FnOnce(&Value) -> String) -> Result<()> {
        print(&if self.json { reply.to_string() } else { text(reply) })
    }

    /// Prints a remark for people, which `--json` leaves out.
    pub fn remark(&self, text: &str) {
        if !self.json {
            eprintln!("{text}");
        }
    }
}

/// Rows spell infinity as a number such as `1e999`, which a [`Value`] can't hold. It becomes
/// `{"real": "inf"}`, as in the replies about history.
fn parse(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str(text).or_else(|error| match text.trim_start().as_bytes().first() {
        Some(b'[') => {
            let items: Vec<&RawValue> = serde_json::from_str(text)?;
            items.into_iter().map(|item| parse(item.get())).collect()
        }
        Some(b'{') => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            fields.into_iter().map(|(key, value)| Ok((key, parse(value.get())?))).collect()
        }
        _ => text.parse::<f64>().map(|real| json!({"real": real.to_string()})).or(Err(error)),
    })
}

/// A reader that has had enough, such as `head`, ends the command quietly.
pub fn print(text: &str) -> Result<()> {
    if text.is_empty() {
        return Ok(());
    }
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => std::process::exit(0),
        written => Ok(written?),
    }
}

/// Checks a name as it is parsed, so that it can go in a path as it is.
pub fn name(text: &str) -> Result<String, String> {
    tidewater_model::check_name("Tidewater", text).map_err(|error| error.message)?;
    Ok(text.into())
}
