//! One Hrana request over HTTP, from its body to its reply. This is the hot path.

use super::target::Target;
use super::{Answer, Databases, Rights};
use crate::body::RequestBody;
use crate::encoding::{HEAVY_BYTES, encode};
use crate::respond;
use crate::unsent::{Unsent, is_worth_counting};
use axum::response::Response;
use bytes::Bytes;
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use std::io::{Cursor, Write};
use tidewater_catalog::Forward;
use tidewater_hrana::http::{Endpoint, Exchange, parse};
use tidewater_model::sql::{SqlError, SqlRequest};
use tidewater_model::{Code, NodeId, Position, Result};

const POSITION: HeaderName = HeaderName::from_static("tidewater-position");
const IDEMPOTENCY_KEY_BYTES: usize = 255;

pub struct Call<'a> {
    pub endpoint: Endpoint,
    pub target: &'a Target<'a>,
    pub rights: Rights,
    pub forward: Forward,
}

impl Call<'_> {
    pub async fn answer(
        mut self,
        databases: &Databases,
        headers: &HeaderMap,
        body: RequestBody,
    ) -> Result<Response> {
        let _turn = databases.admission.admit(&self.target.name)?;
        let mut held = databases.admission.hold(&*self.target.name);
        let body = body.read(&mut held).await?;
        let (mut request, mut exchange) = self.parse(databases, body).await?;
        request.idempotency_key = idempotency_key(headers)?;
        if self.rights.db.zip(exchange.database()).is_some_and(|(token, baton)| token != baton) {
            return Err(Code::Forbidden.error(
                "this baton and this token are for different databases that have had this name: \
                 open a new stream by sending a null baton",
            ));
        }
        self.rights.db = self.rights.db.or(exchange.database());

        let (mut position, mut base_url) = (None, None);
        let mut results = if exchange.needs_no_database() {
            Vec::new()
        } else {
            match databases.run(self.target, &self.rights, self.forward, request).await {
                Ok(Answer { reply, home }) => {
                    position = Some(reply.position);
                    base_url = home.and_then(|(_, leader)| self.steer(databases, leader));
                    exchange.advance(home.map(|(db, _)| db), reply.session);
                    reply.results
                }
                Err(error) => exchange.refused(error)?,
            }
        };
        let unsent = is_worth_counting(&mut results).then(|| Unsent::new(&self.target.name));
        unsent.as_ref().inspect(|unsent| unsent.count(&mut results));
        let mut response = match exchange
            .reply(results, base_url, &databases.batons, || self.binding())
        {
            Ok(reply) => respond::json(StatusCode::OK, encode(reply, &self.target.name, unsent)),
            Err(error) => statement_error(&error),
        };
        if let Some(position) = position {
            response.headers_mut().insert(POSITION, header_value(position));
        }
        Ok(response)
    }

    async fn parse(&self, databases: &Databases, body: Bytes) -> Result<(SqlRequest, Exchange)> {
        if body.len() < HEAVY_BYTES {
            return parse(self.endpoint, &body, &databases.batons, || self.binding());
        }
        let (endpoint, batons, binding) = (self.endpoint, databases.batons.clone(), self.binding());
        let parsed =
            tokio::task::spawn_blocking(move || parse(endpoint, &body, &batons, || binding));
        parsed.await.expect("parsing doesn't panic")
    }

    /// With the access in it, a read-only token can't commit what another token began.
    fn binding(&self) -> String {
        format!("{} {}", self.target, self.rights.access as u8)
    }

    /// Within a region the client keeps its URL: that may be a balancer, which outlives any node.
    fn steer(&self, databases: &Databases, leader: NodeId) -> Option<String> {
        let net = databases.router.net();
        if leader == net.me() {
            return None;
        }
        let config = net.config();
        let node = config.node(leader).filter(|node| node.region != net.my_config().region)?;
        Some(format!("{}{}", config.url(node), self.target))
    }
}

fn header_value(position: Position) -> HeaderValue {
    let mut text = Cursor::new([0; 48]);
    write!(text, "{position}").expect("two numbers fit");
    HeaderValue::from_bytes(&text.get_ref()[..text.position() as usize]).expect("digits and a dot")
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>> {
    let Some(value) = headers.get("idempotency-key") else { return Ok(None) };
    match value.to_str() {
        Ok(key) if (1..=IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Some(key.into())),
        _ => Err(Code::BadRequest.error(format!(
            "an Idempotency-Key must be 1 to {IDEMPOTENCY_KEY_BYTES} ASCII characters, \
             such as a UUID"
        ))),
    }
}

/// Version 1 reports a failed statement through the HTTP status.
fn statement_error(SqlError { code, message }: &SqlError) -> Response {
    let body = serde_json::json!({"message": message, "code": code, "error": message});
    respond::json(StatusCode::BAD_REQUEST, body.to_string())
}
