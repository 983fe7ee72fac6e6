//! One client's connection, over each protocol.
//!
//! Only the round trips are timed: the time that a client takes to encode a request or to check a
//! reply is not the server's.

use super::work::{Step, Trip, Workspace};
use crate::fleet::Answer;
use crate::hrana::answers;
use crate::http::{Endpoint, Pool, Stream};
use crate::postgres::with_workspace;
use crate::postgres_values::{cells, run};
use crate::rows::Cell;
use anyhow::{Context, Result, anyhow, ensure};
use futures::{SinkExt, StreamExt, future::try_join_all};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tidewater_client::hrana::{Outcome, Pipeline, Request, Statement, hello, on_socket, pipeline};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

pub enum Session {
    Http(Pool),
    /// For one database.
    WebSocket(Box<WebSocketStream<Box<dyn Stream>>>),
    Postgres(tokio_postgres::Client, HashMap<String, tokio_postgres::Statement>),
}

impl Session {
    /// It connects when it is first used.
    pub fn http(endpoint: Endpoint) -> Self {
        Self::Http(Pool::new(endpoint, 1))
    }

    pub async fn warm(&self) {
        if let Self::Http(pool) = self {
            pool.warm(1).await;
        }
    }

    pub async fn websocket(endpoint: &Endpoint, url: &str, token: Option<&str>) -> Result<Self> {
        let url = url.replacen("http", "ws", 1);
        let (mut socket, _) = tokio_tungstenite::client_async(url, endpoint.dial().await?).await?;
        for message in [hello(token), on_socket(&Request::OpenStream)] {
            let (reply, _) = converse(&mut socket, message).await?;
            Outcome::parse(&reply.into_data())?.results()?;
        }
        Ok(Self::WebSocket(Box::new(socket)))
    }

    /// Runs an operation on one stream, and fails unless every answer is right.
    pub async fn run(&mut self, workspace: &Workspace, trips: &[Trip]) -> Result<Duration> {
        let (mut total, mut baton) = (Duration::ZERO, None::<String>);
        for (index, trip) in trips.iter().enumerate() {
            total += match self {
                Self::Http(pool) => {
                    let close = (index + 1 == trips.len()).then_some(Request::Close);
                    let requests: Vec<_> = [request(trip)].into_iter().chain(close).collect();
                    let body = pipeline(baton.as_deref(), &requests);
                    let (reply, took) =
                        post(pool, &format!("/db/{}/v2/pipeline", workspace.name()), &body).await?;
                    let reply = Pipeline::parse(&reply)?;
                    check(trip, answers(reply.results)?)?;
                    baton = reply.baton;
                    took
                }
                Self::WebSocket(socket) => {
                    let (reply, took) = converse(socket, on_socket(&request(trip))).await?;
                    check(trip, answers([Outcome::parse(&reply.into_data())?])?)?;
                    took
                }
                Self::Postgres(client, prepared) => {
                    in_postgres(client, prepared, workspace.db, trip).await?
                }
            };
        }
        Ok(total)
    }
}

fn check(trip: &Trip, answers: Vec<Answer<'_>>) -> Result<()> {
    ensure!(answers.len() == trip.len(), "{} answers to {} statements", answers.len(), trip.len());
    let wrong = trip.iter().zip(&answers).find(|(step, answer)| !step.is_answered_by(answer));
    wrong.map_or(Ok(()), |(step, _)| Err(anyhow!("a wrong answer to {}", step.sql)))
}

fn request(trip: &Trip) -> Request<'_> {
    Request::chain(trip.iter().map(|step| Statement::new(&step.sql, step.args.clone())))
}

pub async fn post(pool: &Pool, path: &str, body: &[u8]) -> Result<(Vec<u8>, Duration)> {
    let start = Instant::now();
    pool.post(format_args!("{path}"), body, |reply| {
        let took = start.elapsed();
        let (status, reply) = reply.map_err(|failure| anyhow!("{failure:?}"))?;
        ensure!(status < 300, "{status}: {}", String::from_utf8_lossy(reply));
        Ok((reply.into(), took))
    })
    .await
}

async fn converse(
    socket: &mut WebSocketStream<Box<dyn Stream>>,
    message: String,
) -> Result<(Message, Duration)> {
    let message = Message::text(message);
    let start = Instant::now();
    socket.send(message).await?;
    loop {
        let reply = socket.next().await.context("the connection was closed")??;
        if !reply.is_ping() {
            return Ok((reply, start.elapsed()));
        }
    }
}

/// The statements are prepared, and sent together without waiting.
async fn in_postgres(
    client: &tokio_postgres::Client,
    prepared: &mut HashMap<String, tokio_postgres::Statement>,
    db: u32,
    trip: &Trip,
) -> Result<Duration> {
    let mut values = Vec::new();
    for Step { sql, args, .. } in trip {
        if !prepared.contains_key(sql) {
            prepared.insert(sql.clone(), client.prepare(&with_workspace(sql)).await?);
        }
        let workspace = (!args.is_empty()).then_some(Cell::Integer(db.into()));
        values.push(args.iter().cloned().chain(workspace).collect::<Vec<_>>());
    }
    let (prepared, start) = (&*prepared, Instant::now());
    let results = try_join_all(
        trip.iter()
            .zip(&values)
            .map(async |(step, values)| run(client, &prepared[&step.sql], values).await),
    );
    let (results, took) = (results.await?, start.elapsed());
    let answers = results.iter().map(|(rows, affected)| {
        let rows = rows.iter().map(cells).collect();
        Answer { rows, affected: *affected }
    });
    check(trip, answers.collect()).map(|()| took)
}
