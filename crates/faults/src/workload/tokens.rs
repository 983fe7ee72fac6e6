//! An operator who makes tokens and revokes them in each of three ways, and users who try those
//! tokens at every node: before, just after, and long after.
//!
//! One step ends before the next begins, so the record has them in the order in which they happened.

use super::Workload;
use super::hrana::Stream;
use super::socket::Socket;
use crate::app;
use crate::record::{Answer, Call, Outcome, Revoked, TokenStep, TokenUse};
use rand::prelude::*;
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_dev::Client;

const TIMEOUT_SECONDS: u64 = 10;
const USE_TIME: Duration = Duration::from_secs(3);
const KEPT_TOKENS: usize = 40;

#[derive(Clone)]
pub struct Token {
    /// The record has only this of it.
    number: i64,
    id: Value,
    secret: String,
    /// A database that it opens.
    db: String,
}

impl Workload {
    pub(super) fn revoke_now_and_then(&self, rng: &mut StdRng) {
        self.rest(rng, 500);
        self.make_and_revoke(rng);
        let old = self.tokens.lock().choose(rng).cloned();
        self.try_everywhere(rng, &Vec::from_iter(old));
    }

    /// Says whether the revocation succeeded.
    pub(super) fn make_and_revoke(&self, rng: &mut StdRng) -> bool {
        let db = self.any_database(rng);
        let Some(server) = self.make_token(rng, &db, true, None) else { return false };
        let users = [Some(&server), None].map(|maker| self.make_token(rng, &db, false, maker));
        let tokens: Vec<_> = users.into_iter().flatten().chain([server]).collect();
        self.try_everywhere(rng, &tokens);

        let one = tokens.choose(rng).expect("there is the server's");
        let (node, client) = self.nodes.choose(rng).expect("a cluster has nodes");
        let client = client.with_token(&one.secret).with_timeout(USE_TIME);
        let socket = Socket::open(&client, &format!("/db/{db}/"), self.tls.as_ref());
        let (revoked, body) = match rng.random_ratio(1, 3) {
            true => (Revoked::Database(db.clone()), json!({"db": db})),
            false => (Revoked::Token(one.number), json!({"id": one.id})),
        };
        let call = Call::Token(TokenStep::Revoke(revoked));
        let outcome = self.ask_any(rng, TIMEOUT_SECONDS, call, |client| {
            client.post("/v1/tokens/revoke", body).map(|_| Answer::Done)
        });
        std::thread::scope(|scope| {
            scope.spawn(|| self.try_everywhere(rng, &tokens));
            if let Ok(mut socket) = socket {
                let read = || Stream::on(&mut socket).query(app::READ).map(|_| Answer::Done);
                let _ = self.record_use(node, one, TokenUse::OpenSocket, read);
            }
        });

        let mut kept = self.tokens.lock();
        kept.extend(tokens);
        kept.shuffle(rng);
        kept.truncate(KEPT_TOKENS);
        outcome.is_ok()
    }

    /// An app's token or a database's, made by an admin unless there is a `maker`.
    fn make_token(
        &self,
        rng: &mut StdRng,
        db: &str,
        is_apps: bool,
        maker: Option<&Token>,
    ) -> Option<Token> {
        let (number, mut reply) = (self.next_tag(), Value::Null);
        let body = match is_apps {
            true => json!({"app": self.header.app}),
            false => json!({"db": db, "history": true}),
        };
        let step = TokenStep::Make {
            token: number,
            db: (!is_apps).then(|| db.into()),
            maker: maker.map(|maker| maker.number),
        };
        let _ = self.ask_any(rng, TIMEOUT_SECONDS, Call::Token(step), |admin| {
            let client = maker.map_or_else(|| admin.clone(), |it| admin.with_token(&it.secret));
            reply = client.post("/v1/tokens", body)?;
            Ok(Answer::Done)
        });
        let secret = reply["token"].as_str()?.into();
        Some(Token { number, id: reply["id"].take(), secret, db: db.into() })
    }

    fn try_everywhere(&self, rng: &mut StdRng, tokens: &[Token]) {
        let snapshot = self.seen.lock().snapshot;
        std::thread::scope(|scope| {
            for (node, client) in &self.nodes {
                for token in tokens {
                    let how = if rng.random_ratio(1, 4) { TokenUse::Past } else { TokenUse::Home };
                    let path = match how {
                        TokenUse::Past => format!("{}/at/{snapshot}", token.db),
                        _ => token.db.clone(),
                    };
                    let client: Client = client.with_token(&token.secret).with_timeout(USE_TIME);
                    let read = move || client.sql(&path, app::READ).map(|_| Answer::Done);
                    scope.spawn(move || self.record_use(node, token, how, read));
                }
            }
        });
    }

    fn record_use(
        &self,
        node: &str,
        token: &Token,
        how: TokenUse,
        read: impl FnOnce() -> Outcome,
    ) -> Outcome {
        self.recorder.record(node, Call::Token(TokenStep::Use { token: token.number, how }), read)
    }
}
