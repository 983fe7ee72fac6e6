//! An app server in Node, which sends the traffic through the real package.
//!
//! [`app_server`](crate::app_server) only imitates the package, as that is far cheaper. This shows whether the
//! servers' cost is the same. Its times include Node's, and those of two pipes.

use crate::app_server::Message;
use crate::fleet::Failure;
use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::process::Stdio;
use std::rc::Rc;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::{Mutex, oneshot};

/// An HTTP status, and a pipeline's reply or an error.
type Reply = (u16, String);
/// `None` once the process has ended.
type Waiting = Rc<RefCell<Option<FxHashMap<u64, oneshot::Sender<Reply>>>>>;

pub struct Program {
    /// It speaks as `tests/clients/js/app-server.js` does.
    pub file: PathBuf,
    pub token: Option<String>,
    pub authority: Option<PathBuf>,
}

pub struct NodeServer {
    _process: Child,
    requests: Mutex<ChildStdin>,
    waiting: Waiting,
    last_id: Cell<u64>,
}

impl Program {
    pub async fn start(&self, edges: impl Iterator<Item = &str>) -> Result<NodeServer> {
        let mut node = Command::new("node");
        node.arg(&self.file).args(edges).stdin(Stdio::piped()).stdout(Stdio::piped());
        node.envs(self.token.iter().map(|it| ("TIDEWATER_TOKEN", it)));
        node.envs(self.authority.iter().map(|it| ("NODE_EXTRA_CA_CERTS", it)));
        let mut process =
            node.kill_on_drop(true).spawn().context("--package needs node on PATH")?;
        let requests = Mutex::new(process.stdin.take().expect("it is piped"));
        let mut replies = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let is_ready = replies.next_line().await?.is_some_and(|it| it == "ready");
        ensure!(is_ready, "{} has not started", self.file.display());
        let waiting = Waiting::new(Some(FxHashMap::default()).into());
        tokio::task::spawn_local(hand_out(replies, waiting.clone()));
        Ok(NodeServer { _process: process, requests, waiting, last_id: 0.into() })
    }
}

impl NodeServer {
    /// The package makes its own keys.
    pub async fn post(&self, message: &Message<'_>) -> Result<Reply, Failure> {
        let (id, (caller, reply)) =
            (self.last_id.replace(self.last_id.get() + 1), oneshot::channel());
        self.waiting.borrow_mut().as_mut().map(|waiting| waiting.insert(id, caller));
        let request = (id, &message.path, &message.statements);
        let line = serde_json::to_string(&request).expect("a request is JSON") + "\n";
        let sent = self.requests.lock().await.write_all(line.as_bytes()).await;
        let ended = || Failure::Unknown("an app server's process has ended".into());
        sent.map_err(|_| ended())?;
        reply.await.map_err(|_| ended())
    }
}

async fn hand_out(mut replies: Lines<BufReader<ChildStdout>>, waiting: Waiting) {
    let hand_out_one = |line: String| {
        let (id, rest) = line.split_once(' ')?;
        let (status, body) = rest.split_once(' ')?;
        let reply = (status.parse().ok()?, body.into());
        let caller = waiting.borrow_mut().as_mut()?.remove(&id.parse().ok()?)?;
        drop(caller.send(reply));
        Some(())
    };
    while replies.next_line().await.ok().flatten().and_then(hand_out_one).is_some() {}
    waiting.take();
}
