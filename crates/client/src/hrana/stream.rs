//! A stream over HTTP, on which a transaction can stay open between requests.

use super::{Answer, Cell, Outcome, Pipeline, Request, Table, pipeline};
use crate::{Client, Failure, Result, send};
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;

/// Dropping it sends nothing, so a transaction that is still open has to time out.
pub struct Stream {
    client: Client,
    path: String,
    baton: Option<String>,
    /// From the last reply's `Tidewater-Position`.
    pub lsn: Option<u64>,
}

impl Client {
    /// `db` is what follows `/db/`, such as `acme` or `acme/at/12`.
    pub fn stream(&self, db: &str) -> Stream {
        let path = format!("/db/{db}/v3/pipeline");
        Stream { client: self.clone(), path, baton: None, lsn: None }
    }
}

impl Stream {
    /// Returns how each request ended, unless they fail as a whole. The stream is then as it was.
    pub fn send<const N: usize>(
        &mut self,
        requests: [Request<'_>; N],
    ) -> Result<[Result<Answer>; N]> {
        let request = self.client.prepare(Method::POST, &self.path);
        let body = pipeline(self.baton.as_deref(), &requests);
        let reply = send(request.header(CONTENT_TYPE, "application/json").body(body))?;
        let position = reply.headers().get("tidewater-position").and_then(|it| it.to_str().ok());
        self.lsn = position.and_then(|position| position.split_once('.')?.1.parse().ok());
        let body = reply.bytes()?;
        let Pipeline { baton, results } = Pipeline::parse(&body)?;
        self.baton = baton;
        let results = <[_; N]>::try_from(results);
        Ok(results
            .map_err(|_| Failure::unreadable("it has too few or too many results"))?
            .map(Outcome::answer))
    }

    pub fn run(&mut self, request: Request<'_>) -> Result<Answer> {
        self.send([request]).and_then(|[answer]| answer)
    }

    /// Also ends the stream, which rolls back what is left open. The next request starts a new one.
    pub fn run_last(&mut self, request: Request<'_>) -> Result<Answer> {
        self.send([request, Request::Close]).and_then(|[answer, _]| answer)
    }

    pub fn execute(&mut self, sql: &str, args: Vec<Cell<'_>>) -> Result<Table> {
        self.run(Request::execute(sql, args)).map(Answer::table)
    }

    /// Ends the stream. If the node can be reached, that frees the database's other writers at once.
    pub fn close(&mut self) {
        if self.baton.is_some() {
            let _ = self.send([Request::Close]);
            self.baton = None;
        }
    }
}
