//! The cluster that a command talks to, and how its answers are shown.

use anyhow::{Context, Result, anyhow};
use reqwest::Method;
use reqwest::blocking::{RequestBuilder, Response};
use serde_json::Value;
use std::io::Write;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use tidewater_client::{Client, Failure, json, repeat, send};
use tidewater_model::Code;
use tidewater_model::rollout::NOT_ROLLED_OUT;

/// How long a call waits for history that isn't complete yet.
const WAIT_FOR_HISTORY: Duration = Duration::from_secs(30);
/// The lake is usually this far behind at most, so a shorter wait needs no explanation.
pub const QUIET_WAIT: Duration = Duration::from_secs(3);
pub const PROGRESS_GAP: Duration = Duration::from_secs(2);

pub struct Remote {
    pub json: bool,
    pub client: Client,
}

impl Remote {
    /// For a body or a reply that isn't JSON. Pass it to [`Remote::send`].
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.prepare(method, path)
    }

    /// A refusal by the cluster stays a [`Failure`].
    pub fn send(&self, request: RequestBuilder) -> Result<Response> {
        send(request).map_err(|failure| self.explain(failure))
    }

    pub fn explain(&self, failure: Failure) -> anyhow::Error {
        // reqwest gives these causes only as text.
        let (url, cause) = (&self.client.url, &failure.message);
        let advice = match (failure.status, failure.is(Code::Unavailable)) {
            (0, true) if cause.contains("UnknownIssuer") => {
                format!("can't trust {url}: give the cluster's keys/ca.pem with --ca")
            }
            (0, true) => format!(
                "can't reach {url}: start a cluster with `tidewater dev`, or name one with --url"
            ),
            (0, false) if cause.contains("invalid HTTP version") => {
                format!("{url} doesn't speak plain HTTP: a real cluster's URL starts with https")
            }
            (0, false) => return unknown(format!("{url} stopped answering: {cause}")),
            // A balancer says so when a node has taken the request and not answered.
            (status @ 500.., _) if failure.code.is_empty() => {
                return unknown(format!("{url} answered {status}, with no reply from a node"));
            }
            (status, _) if failure.code.is_empty() => {
                return anyhow!("{url} answered {status}: is it a Tidewater node?");
            }
            _ => return failure.into(),
        };
        anyhow!(failure.message).context(advice)
    }

    /// Waits a while for history that isn't complete yet.
    pub fn patiently(&self, request: impl Fn() -> RequestBuilder) -> Result<Response> {
        self.waiting_for_history(|| send(request()))
    }

    pub fn waiting_for_history<T>(&self, call: impl FnMut() -> Result<T, Failure>) -> Result<T> {
        let (start, mut has_said) = (Instant::now(), false);
        let may_pass = |failure: &Failure| {
            let is_early = failure.is(Code::NotYet) && !failure.message.contains(NOT_ROLLED_OUT);
            if is_early && start.elapsed() > QUIET_WAIT && !std::mem::replace(&mut has_said, true) {
                self.remark(&format!("Still waiting: {failure}"));
            }
            is_early
        };
        repeat(WAIT_FOR_HISTORY, may_pass, call).map_err(|failure| self.explain(failure))
    }

    pub fn call(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Value> {
        let response = self.patiently(|| {
            let request = self.request(method.clone(), path);
            if let Some(body) = body { request.json(body) } else { request }
        });
        let text = response?.text().map_err(|error| self.explain(error.into()))?;
        json::parse(&text).context("the reply is not JSON")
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

    /// Makes a long call, and meanwhile prints what `remark` makes of `path` every few seconds.
    pub fn watching(
        &self,
        path: &str,
        remark: impl Fn(&Value) -> Option<String> + Send,
        call: impl FnOnce() -> Result<Value>,
    ) -> Result<Value> {
        let (running, ended) = channel::<()>();
        std::thread::scope(|threads| {
            threads.spawn(move || {
                while ended.recv_timeout(PROGRESS_GAP) == Err(RecvTimeoutError::Timeout) {
                    self.get(path)
                        .ok()
                        .and_then(|it| remark(&it))
                        .inspect(|text| self.remark(text));
                }
            });
            let reply = call();
            drop(running);
            reply
        })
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

fn unknown(cause: String) -> anyhow::Error {
    let message = format!("the outcome is unknown, as {cause}");
    Failure { status: 0, code: Code::OutcomeUnknown.name().into(), message }.into()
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

/// Asks at a terminal, where any answer but yes is an error. Says whether there was one to ask at.
pub fn confirm(question: &str) -> Result<bool> {
    if !std::io::IsTerminal::is_terminal(&std::io::stdin()) {
        return Ok(false);
    }
    eprint!("{question} [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    anyhow::ensure!(matches!(answer.trim(), "y" | "yes"), "nothing was changed");
    Ok(true)
}
