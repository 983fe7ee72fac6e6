//! Spreads revocations to every node, and keeps them on each one's disk.
//!
//! The node that revokes tells all the others. One that starts takes no token until a peer has
//! answered, since its disk may be old or damaged. Every node asks another each second, so all
//! copies come to hold the union. Erasures spread and are kept in the same way, with or without tokens.

use crate::lines;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::{Authority, Revocation};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::{Code, DbId, NodeId, Result, Timestamp};
use tidewater_net::{Net, Service, read_what_is_left};

const FILE: &str = "revoked-1";
/// About 70 MB on each node. Past it, no more are taken from operators.
const MOST: usize = 1_000_000;
const PAGE: usize = 4096;
const ANSWER_TIME: Duration = Duration::from_secs(2);
const DISK_TIME: Duration = Duration::from_secs(10);
const GOSSIP_TIME: Duration = Duration::from_secs(1);
const ASK_AGAIN_TIME: Duration = Duration::from_millis(200);

/// Clones share it.
#[derive(Clone)]
pub struct Revocations(Arc<Shared>);

struct Shared {
    net: Net,
    authority: Authority,
    file: PathBuf,
    /// Tells this process's list from an earlier one's.
    run: u64,
    known: Mutex<Known>,
    /// How much of the list is in the file.
    stored: Arc<tokio::sync::Mutex<usize>>,
}

#[derive(Default)]
struct Known {
    /// In the order in which they were learnt.
    list: Vec<Revocation>,
    /// Equal for equal sets, so that peers which agree send each other nothing.
    digest: u64,
    read_to: BTreeMap<NodeId, Place>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Place {
    run: u64,
    count: usize,
}

#[derive(Serialize, Deserialize)]
enum Call {
    Take(Revocation),
    Read { from: Place, digest: u64 },
}

type Reply = Result<(Vec<Revocation>, Place)>;

impl Revocations {
    /// Returns once the authority has what this node's disk knows, and every peer that answers.
    pub async fn start(net: Net, authority: Authority) -> io::Result<Self> {
        let file = net.my_config().dir.join(FILE);
        let text = read_what_is_left(&net.my_config().dir, FILE)?;
        let (run, (known, stored)) = (rand::random(), Default::default());
        let this = Self(Arc::new(Shared { net, authority, file, run, known, stored }));
        *this.0.stored.lock().await = this.learn(text.lines().filter_map(Revocation::parse));
        let server = this.clone();
        this.0.net.answer(Service::Revocations, 64, move |_, call| server.clone().answer(call));
        if this.0.authority.needs_tokens() {
            let has_heard = this.ask_all().await;
            this.0.authority.set_may_lack_revocations(!has_heard);
        }
        tokio::spawn(this.clone().gossip());
        Ok(this)
    }

    pub fn authority(&self) -> &Authority {
        &self.0.authority
    }

    fn has_in_force(&self, count: usize) -> bool {
        let now = self.0.authority.now();
        let counts = |it: &&Revocation| !it.is_over(now) && !matches!(it, Revocation::Erased(_));
        let list = &self.0.known.lock().list;
        list.len() >= count && list.iter().filter(counts).count() >= count
    }

    /// Half of the room is kept for admins, so that no app's token can prevent its own revocation.
    pub(crate) fn check_room_for_apps(&self) -> Result<()> {
        if !self.has_in_force(MOST / 2) {
            return Ok(());
        }
        Err(Code::TooLarge.error(format!(
            "{} revocations are in force, so only an admin's token can add more",
            MOST / 2
        )))
    }

    /// Returns the nodes that haven't taken it yet.
    pub(crate) async fn revoke(&self, revocation: Revocation) -> Result<Vec<NodeConfig>> {
        if self.has_in_force(MOST) {
            return Err(Code::TooLarge.error(format!(
                "{MOST} revocations are in force, which is the limit: void tokens by retiring \
                 their key, with `tidewater token rotate`"
            )));
        }
        Ok(self.spread(revocation).await)
    }

    /// Returns the nodes that haven't taken it yet.
    pub async fn spread(&self, revocation: Revocation) -> Vec<NodeConfig> {
        let tell = async |peer: NodeConfig| {
            self.call(peer.id, Call::Take(revocation)).await.is_none().then_some(peer)
        };
        let told = join_all(self.peers().into_iter().map(tell).collect::<Vec<_>>());
        let (missed, kept) = futures::join!(told, self.take(vec![revocation]));
        let me = kept.is_err().then(|| self.0.net.my_config().clone());
        missed.into_iter().flatten().chain(me).collect()
    }

    /// Learns a database's last revocation, which its next token must name, if that missed this node.
    pub(crate) async fn learn_last(&self, db: DbId, last: Timestamp) {
        if last > self.0.authority.last_revocation(db)
            && let Err(error) = self.take(vec![Revocation::Database(db, last)]).await
        {
            tracing::warn!(%error, "a revocation is not on this node's disk");
        }
    }

    /// Those that this node has learnt since the first `count`.
    pub fn after(&self, count: usize) -> Vec<Revocation> {
        self.0.known.lock().list.iter().skip(count).take(PAGE).copied().collect()
    }

    /// They hold at once, and are on disk when this succeeds. A disk that hangs is given them later.
    pub async fn take(&self, revocations: Vec<Revocation>) -> Result<()> {
        self.learn(revocations);
        let (this, give_up) = (self.clone(), tokio::time::Instant::now() + DISK_TIME);
        let hangs = || Code::Unavailable.error("this node's disk hangs");
        let turn = tokio::time::timeout_at(give_up, self.0.stored.clone().lock_owned()).await;
        let storing = tokio::spawn(this.store(turn.map_err(|_| hangs())?));
        tokio::time::timeout_at(give_up, storing)
            .await
            .ok()
            .and_then(|it| it.ok())
            .ok_or_else(hangs)?
    }

    async fn store(self, mut stored: tokio::sync::OwnedMutexGuard<usize>) -> Result<()> {
        let new: Vec<_> =
            self.0.known.lock().list[*stored..].iter().map(|it| it.to_string()).collect();
        lines::append(&self.0.file, &new).await?;
        *stored += new.len();
        Ok(())
    }

    /// Returns how many are known.
    fn learn(&self, revocations: impl IntoIterator<Item = Revocation>) -> usize {
        let mut known = self.0.known.lock();
        for new in revocations.into_iter().filter(|it| self.0.authority.revoke(*it)) {
            known.digest ^=
                BuildHasherDefault::<DefaultHasher>::default().hash_one(new.to_string());
            known.list.push(new);
            if let Revocation::Erased(db) = new {
                self.0.net.learn_of_erasure(db);
            }
        }
        known.list.len()
    }

    async fn answer(self, call: Call) -> Reply {
        match call {
            Call::Take(revocation) => {
                self.take(vec![revocation]).await.map(|()| Default::default())
            }
            Call::Read { from, digest } => {
                let (run, known) = (self.0.run, self.0.known.lock());
                let start = match from.run == run {
                    _ if digest == known.digest => known.list.len(),
                    true => from.count,
                    false => 0,
                };
                let page: Vec<_> = known.list.iter().skip(start).take(PAGE).copied().collect();
                let count = start + page.len();
                Ok((page, Place { run, count }))
            }
        }
    }

    /// Says whether this node now has every revocation that `peer` had.
    pub async fn learn_from(&self, peer: NodeId) -> bool {
        !self.0.authority.needs_tokens()
            || peer == self.0.net.me()
            || self.catch_up(peer).await.is_some()
    }

    /// Says whether any peer has answered.
    async fn ask_all(&self) -> bool {
        let peers = self.peers();
        let answers = join_all(peers.iter().map(|peer| self.catch_up(peer.id))).await;
        peers.is_empty() || answers.contains(&Some(()))
    }

    async fn gossip(self) {
        if !self.0.authority.needs_tokens() {
            self.ask_all().await;
        }
        while self.0.authority.check_has_revocations().is_err() {
            tokio::time::sleep(ASK_AGAIN_TIME).await;
            self.0.authority.set_may_lack_revocations(!self.ask_all().await);
        }
        loop {
            tokio::time::sleep(GOSSIP_TIME).await;
            let peers = self.peers();
            let peer = peers[rand::random_range(..peers.len().max(1))..].first().map(|it| it.id);
            let this = self.clone();
            // A peer that is cut off must not hold up the next turn.
            tokio::spawn(async move { this.catch_up(peer?).await });
        }
    }

    async fn catch_up(&self, peer: NodeId) -> Option<()> {
        loop {
            let read = {
                let known = self.0.known.lock();
                let from = known.read_to.get(&peer).copied().unwrap_or_default();
                Call::Read { from, digest: known.digest }
            };
            let (page, place) = self.call(peer, read).await?;
            let is_last = page.len() < PAGE;
            if let Err(error) = self.take(page).await {
                tracing::warn!(%error, "revocations are only in memory");
            }
            self.0.known.lock().read_to.insert(peer, place);
            if is_last {
                return Some(());
            }
        }
    }

    async fn call(&self, peer: NodeId, call: Call) -> Option<(Vec<Revocation>, Place)> {
        let time = ANSWER_TIME + 4 * self.0.net.round_trip(peer);
        self.0.net.call::<_, Reply>(peer, Service::Revocations, &call, time).await.ok()?.ok()
    }

    fn peers(&self) -> Vec<NodeConfig> {
        let is_peer = |node: &&NodeConfig| node.role != Role::Store && node.id != self.0.net.me();
        self.0.net.config().nodes.iter().filter(is_peer).cloned().collect()
    }
}
