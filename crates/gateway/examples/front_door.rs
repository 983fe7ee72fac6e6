//! The CPU that one request costs a node before and after its database: sockets, HTTP, the token,
//! JSON and the router. The home is a stand-in that answers at once with one row of 250 bytes.
//!
//! `cargo run --release -p tidewater-gateway --example front_door`

use bytes::Bytes;
use futures::{FutureExt, SinkExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::{Authority, Scope};
use tidewater_catalog::Router;
use tidewater_model::config::Role;
use tidewater_model::home::*;
use tidewater_model::sql::{Output, ResultColumn, Rows, SqlReply};
use tidewater_model::{DbId, GroupId, NodeId, Term, ValueRef};
use tidewater_net::gathering::Gathering;
use tidewater_net::{Net, Service, loopback, tls};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_util::either::Either;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CONNECTIONS: usize = 64;
/// Over HTTP/2 as many requests are in flight, with this many on each connection.
const STREAMS: usize = 8;
const REQUESTS_EACH: usize = 5000;
const TOKENS: u32 = 50_000;
const NODE: NodeId = NodeId(1);

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;
type Socket = Either<TcpStream, tokio_rustls::client::TlsStream<TcpStream>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let clients = Box::leak(Box::new(tokio::runtime::Runtime::new()?));
    for secure in [false, true] {
        let folder = tempfile::tempdir()?;
        let node = Arc::new(Node::start(folder.path(), secure).await?);
        for way in
            ["HTTP read", "HTTP write", "HTTP baton", "WebSocket read", "HTTP ORM", "HTTP/2 ORM"]
        {
            let start = thread_cpu();
            let connections = CONNECTIONS / if way.starts_with("HTTP/2") { STREAMS } else { 1 };
            let load = (0..connections).map(|_| clients.spawn(node.clone().load(way)));
            for outcome in futures::future::join_all(load).await {
                outcome??;
            }
            let each = (thread_cpu() - start).as_secs_f64() / (CONNECTIONS * REQUESTS_EACH) as f64;
            let with = if secure { "TLS and a token" } else { "neither" };
            println!("{way:15} {with:16} {:5.1} µs", each * 1e6);
        }
    }
    time_tokens()
}

fn time_tokens() -> Result {
    let keys = tempfile::tempdir()?;
    tidewater_auth::generate_keys(keys.path())?;
    let authority = Authority::from_folder(keys.path())?;
    let scope = |db| Scope::Database {
        db: DbId(db),
        name: "acme".into(),
        read_only: false,
        history: false,
    };
    let tokens: Vec<_> = (0..TOKENS).map(|db| authority.issue(scope(db.into()), None).0).collect();
    for sight in ["first", "second"] {
        let start = thread_cpu();
        tokens.iter().try_for_each(|token| authority.verify(Some(token)).map(drop))?;
        println!("a token's {sight} use: {:.1?}", (thread_cpu() - start) / TOKENS);
    }
    Ok(())
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it isn't negative")
}

struct Node {
    port: u16,
    token: String,
    tls: Option<tokio_rustls::TlsConnector>,
}

impl Node {
    async fn start(folder: &std::path::Path, secure: bool) -> Result<Self> {
        let (mut config, _ports) =
            loopback::cluster(folder, [("edge".into(), Role::Edge, "here")])?;
        config.dev.take_if(|_| secure);
        tidewater_auth::generate_keys(&config.keys)?;
        tls::issue_missing(&config)?;
        let tls = secure
            .then(|| tls::trusting(&config.keys.join(tls::AUTHORITY_FILE)))
            .transpose()?
            .map(Into::into);
        let authority = Authority::open(&config)?;
        let scope =
            Scope::Database { db: DbId(7), name: "acme".into(), read_only: false, history: false };
        let token = authority.issue(scope, Some(Duration::from_secs(3600))).0;
        let net = Net::start(config, NODE, None).await?;
        stand_in_for_a_home(&net);
        let router = Router::new(net.clone(), LocalGroups::default());
        tidewater_gateway::serve(
            net.clone(),
            router,
            tidewater_gateway::Revocations::start(net.clone(), authority).await?,
            axum::Router::new(),
            Vec::new(),
        )
        .await?;
        Ok(Self { port: net.my_config().port, token, tls })
    }

    async fn load(self: Arc<Self>, way: &str) -> Result {
        let socket = TcpStream::connect(("127.0.0.1", self.port)).await?;
        socket.set_nodelay(true)?;
        let socket = match &self.tls {
            None => Either::Left(socket),
            Some(tls) => Either::Right(tls.connect(tls::identity(NODE), socket).await?),
        };
        let mut args = vec![json!({"type": "integer", "value": "41"})];
        let mut sql = "SELECT id, customer, status, due, title, notes FROM jobs WHERE id = ?";
        if way.ends_with("write") {
            sql = "UPDATE jobs SET title = ?2, notes = ?3 WHERE id = ?1 RETURNING *";
            args.extend([40, 180].map(|n| json!({"type": "text", "value": "x".repeat(n)})));
        }
        let columns = Vec::from_iter((0..24).map(|n| format!(r#""jobs"."column_{n}""#))).join(", ");
        let long = format!(r#"select {columns} from "jobs" where "jobs"."id" = ? limit 1"#);
        if way.ends_with("ORM") {
            sql = &long;
        }
        let request =
            json!({"type": "execute", "stream_id": 1, "stmt": {"sql": sql, "args": args}});
        match way.split(' ').next() {
            Some("HTTP") => self.load_http(socket, request, way.ends_with("baton")).await,
            Some("HTTP/2") => self.load_http2(socket, request).await,
            _ => self.load_websocket(socket, request).await,
        }
    }

    async fn load_http(&self, socket: Socket, request: Value, resume: bool) -> Result {
        let (mut sender, link) =
            hyper::client::conn::http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(link);
        let mut ask = async |body: Bytes| -> Result<Bytes> {
            let request = hyper::Request::post("/db/acme/v2/pipeline")
                .header("host", "localhost")
                .header("authorization", format!("Bearer {}", self.token));
            sender.ready().await?;
            let reply = sender.send_request(request.body(Full::new(body))?).await?;
            Ok(reply.into_body().collect().await?.to_bytes())
        };
        let mut body = json!({"requests": [request, {"type": "close"}]});
        if resume {
            let first = ask(json!({"requests": [request]}).to_string().into()).await?;
            body = json!({"baton": serde_json::from_slice::<Value>(&first)?["baton"], "requests": [request]});
        }
        let body = Bytes::from(body.to_string());
        for _ in 0..REQUESTS_EACH {
            check(&ask(body.clone()).await?);
        }
        Ok(())
    }

    async fn load_http2(&self, socket: Socket, request: Value) -> Result {
        let socket = Gathering::new(socket);
        let (sender, mut link) = h2::client::Builder::new()
            .initial_connection_window_size(16 << 20)
            .handshake(socket.clone())
            .await?;
        tokio::spawn(std::future::poll_fn(move |cx| {
            let ended = link.poll_unpin(cx);
            let _ = socket.poll_send(cx);
            ended
        }));
        let body = Bytes::from(json!({"requests": [request, {"type": "close"}]}).to_string());
        let ask_in_turn = |mut sender: h2::client::SendRequest<Bytes>, body: Bytes| async move {
            for _ in 0..REQUESTS_EACH {
                let request = hyper::Request::post("https://localhost/db/acme/v2/pipeline")
                    .header("tidewater-authorization", format!("Bearer {}", self.token));
                sender = sender.ready().await?;
                let (reply, mut stream) = sender.send_request(request.body(())?, false)?;
                stream.send_data(body.clone(), true)?;
                check(&reply.await?.into_body().data().await.ok_or("no body")??);
            }
            Result::Ok(())
        };
        let streams = (0..STREAMS).map(|_| ask_in_turn(sender.clone(), body.clone()));
        futures::future::try_join_all(streams).await.map(drop)
    }

    async fn load_websocket(&self, socket: Socket, request: Value) -> Result {
        let (mut link, _) =
            tokio_tungstenite::client_async("ws://localhost/db/acme", socket).await?;
        let mut ask = async |message: &str| -> Result<Bytes> {
            link.send(Message::text(message)).await?;
            Ok(link.next().await.ok_or("closed")??.into_data())
        };
        let wrap = |request| json!({"type": "request", "request_id": 1, "request": request});
        ask(&json!({"type": "hello", "jwt": self.token}).to_string()).await?;
        ask(&wrap(json!({"type": "open_stream", "stream_id": 1})).to_string()).await?;
        let message = wrap(request).to_string();
        for _ in 0..REQUESTS_EACH {
            check(&ask(&message).await?);
        }
        Ok(())
    }
}

fn check(reply: &[u8]) {
    let reply = String::from_utf8_lossy(reply);
    assert!(reply.contains("affected_row_count"), "{reply}");
}

fn stand_in_for_a_home(net: &Net) {
    let group = GroupId(2);
    net.answer(Service::Node, 8, move |_, _: NodeCall| async move {
        let view = GroupView { group, term: Term(1), leader: Some(NODE), members: vec![NODE] };
        let found = vec![("acme".into(), DbId(7), group)];
        tidewater_model::Result::<_>::Ok(NodeStatus {
            found,
            views: vec![view],
            ..Default::default()
        })
    });
    let mut values = Vec::new();
    let numbers = [41, 1234, 2, 1_799_157_780].map(ValueRef::Integer);
    let texts = [&[b'x'; 40][..], &[b'x'; 180]].map(ValueRef::Text);
    numbers.into_iter().chain(texts).for_each(|value| value.encode(&mut values));
    let columns = ["id", "customer", "status", "due", "title", "notes"]
        .map(|name| ResultColumn { name: name.into(), declared_type: Some("INTEGER".into()) });
    let rows =
        Rows { columns: columns.into_iter().collect(), values: values.into(), ..Rows::default() };
    let results = vec![Ok(Output::Execute(rows))];
    let reply = SqlReply { results, session: Default::default(), position: Default::default() };
    let reply = Ok::<_, Refusal>(GroupReply::Sql(reply));
    let mut calls = net.serve(Service::Group);
    tokio::spawn(async move {
        while let Some(call) = calls.recv().await {
            call.reply(&reply);
        }
    });
}
