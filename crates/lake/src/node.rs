//! The shell around [`protocol::Node`]: it feeds it calls and time, and does its I/O.

use crate::canvass::{Reign, ask_edges};
use crate::doubts::Unsettled;
use crate::files::{Columns, bundle, encode_fresh, log};
use crate::idle::Idle;
use crate::inherited::Held;
use crate::layout::Envelope;
use crate::manifest::{Head, Kind, Lane, ObjectId};
use crate::objects::Outcome;
use crate::protocol::{
    self, Batch, Bulletin, Checkpoint, HeadRead, Input, Now, Offer, Output, TICK, Taken, Trouble,
    Written,
};
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::plan::Target;
use crate::read::scan::{deleted, read};
use crate::read::source::{Purpose, Values, Want};
use crate::{ALL_DATABASES, Cut, Lake, Rows};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use object_store::{ObjectStoreExt, PutOptions, path::Path};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::lineage::{Heard, Sender};
use tidewater_model::planted::planted;
use tidewater_model::shipping::Shipment;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, Error, NodeId, ShardId, SnapshotId};
use tidewater_net::{Incoming, Responder, Service};
use tidewater_store::{Limit, first_in_line};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

/// How often a node that has stopped tells the others why.
const WARN_EVERY: Duration = Duration::from_millis(500);

/// The messages of [`Service::Lake`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    Beat,
    /// A reader is waiting for history to be complete.
    Wake,
    /// Replies with the times that [`Idle`] is holding back.
    Held,
    Witness(Sender),
    /// Replies [`Word`](crate::canvass::Word).
    Word,
    /// Replies `Option<Bulletin>`.
    Offer(Box<Offer>),
    /// Replies `Result<()>`.
    Compact(ShardId, crate::compact::Phase),
    /// Replies `Result<Stepped>`.
    Step(crate::compact::Errand),
    /// The committer has committed this snapshot. Replies `()` once the node is its [witness](crate::witness).
    Announce(Since<4, SnapshotId>),
    /// The caller has kept this snapshot, whose announcement missed it. Replies whether it is the committer's last.
    Volunteer(Since<5, SnapshotId>),
}

pub(crate) async fn run(lake: Lake, mut calls: mpsc::Receiver<Incoming>) {
    let (me, shards) = (lake.net.me(), lake.options.config.shards);
    let mut node = protocol::Node::new(me, lake.net.cluster(), shards, rand::random());
    node.hear(lake.heard_by_edges().await);
    let (mut warned, mut idle) = (Instant::now(), Idle::default());
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (started, mut tasks, mut out) = (Instant::now(), JoinSet::new(), Vec::new());
    loop {
        let input = tokio::select! {
            Some(done) = tasks.join_next() => match done {
                Ok(input) => input,
                Err(error) if error.is_cancelled() => return,
                Err(error) => std::panic::resume_unwind(error.into_panic()),
            },
            Some(call) = calls.recv() => {
                lake.receive(call, &mut idle, &mut tasks).unwrap_or(Input::Tick)
            }
            _ = ticks.tick() => Input::Tick,
        };
        node.stands_aside = lake.stands_aside.load(Relaxed);
        if lake.objects.canvass.as_ref().is_some_and(|it| it.reign() == Reign::Unbegun) {
            node.owe_a_jump();
        }
        let is_read = matches!(input, Input::Head(_));
        let now = Now { wall: lake.options.now(), elapsed: started.elapsed() };
        node.step(input, now, &mut out);
        *lake.offer_time.lock() = node.offer_time(now);
        if !planted("commit-behind-the-edges") {
            let mut heard = lake.objects.heard.lock();
            node.hear(*heard);
            *heard = node.heard();
        }
        lake.objects.is_inherited.store(node.is_inherited(), Relaxed);
        if is_read {
            lake.announce(node.trouble(), &mut warned);
            lake.after_read();
        }
        let may_found = node.heard() == Heard::default();
        for output in out.drain(..) {
            match output {
                Output::Receipt(caller, receipt) => caller.reply(&receipt),
                Output::Answer(caller, bulletin) => caller.reply(&bulletin),
                Output::Beat(to) => lake.net.send(to, Service::Lake, &Call::Beat),
                Output::Settle { caller, receipt, doubts } => {
                    lake.settle(Unsettled { caller, receipt, doubts });
                }
                request => drop(tasks.spawn(lake.clone().carry_out(request, may_found))),
            }
        }
    }
}

/// Logs a failure that the protocol deals with by trying again.
fn logged<T>(what: &str, outcome: Outcome<T>) -> Option<T> {
    outcome.inspect_err(|fault| tracing::warn!(%fault, "the lake could not {what}")).ok()
}

impl Lake {
    pub(crate) async fn heard_by_edges(&self) -> Heard {
        ask_edges(&self.net).await.heard
    }

    /// Tells this node's readers, its log and the other lake nodes if the lake has stopped.
    fn announce(&self, trouble: Option<&Trouble>, warned: &mut Instant) {
        let before = self.objects.verdict.send_replace(Some(trouble.cloned().map_or(Ok(()), Err)));
        metrics::gauge!("tidewater_lake_stopped").set(u8::from(trouble.is_some()));
        let Some(trouble) = trouble else { return };
        if before.is_none_or(|before| before.is_ok()) {
            tracing::error!("{}", trouble.error);
        } else if warned.elapsed() < WARN_EVERY {
            return;
        }
        *warned = Instant::now();
        if trouble.witness == Sender::default() {
            return;
        }
        for node in self.net.config().with_role(Role::Lake).filter(|it| it.id != self.net.me()) {
            self.net.send(node.id, Service::Lake, &Call::Witness(trouble.witness.clone()));
        }
    }

    fn receive(
        &self,
        call: Incoming,
        idle: &mut Idle,
        tasks: &mut JoinSet<Input<Responder>>,
    ) -> Option<Input<Responder>> {
        if call.service == Service::Ship {
            let mut shipment: Shipment = call.decode()?;
            if let Some(held) = self.hold_back_inherited(call.from, &shipment) {
                let lake = self.clone();
                match held {
                    Held::Refused(refusal) => call.reply(&*refusal),
                    Held::Uncompared => {
                        self.spawn(async move { call.reply(&lake.take_uncompared(shipment).await) })
                    }
                }
                return None;
            }
            if let Some(part) = shipment.part.take() {
                let lake = self.clone();
                self.spawn(async move {
                    call.reply(&lake.store_part(*part).await.map_err(Error::from));
                });
                return None;
            }
            if shipment.records.iter().any(|record| record.event.has_stand_ins()) {
                let lake = self.clone();
                tasks.spawn(async move {
                    logged("find parts", lake.fill_in_parts(&mut shipment.records).await);
                    lake.leave_out_lost_parts(&mut shipment.records);
                    Input::Ship(call.responder, shipment)
                });
                return None;
            }
            self.leave_out_lost_parts(&mut shipment.records);
            return Some(Input::Ship(call.responder, shipment));
        }
        match call.decode()? {
            Call::Beat => Some(Input::Beat(call.from)),
            Call::Witness(sender) => Some(Input::Witness(sender)),
            Call::Offer(mut offer) => {
                // What this node offers itself here has been held back once already.
                let may_rest = offer.from.is_some() && self.may_rest();
                if let Some(held) = idle.sift(&mut offer, may_rest) {
                    let lake = self.clone();
                    self.spawn(async move { drop(lake.offer(lake.net.me(), held).await) });
                }
                Some(Input::Offer(call.responder, *offer))
            }
            Call::Word => {
                let head = self.objects.latest();
                let heard = head.heard().max(*self.objects.heard.lock());
                call.reply(&self.objects.canvass.as_ref()?.word(heard, &head));
                None
            }
            Call::Announce(snapshot) => {
                let mut witness = self.objects.canvass.as_ref()?.witness();
                witness.note_announced(*snapshot);
                self.spawn(witness.written().map(move |_| call.reply(&())));
                None
            }
            Call::Volunteer(snapshot) => {
                call.reply(&self.take_volunteer(self.objects.canvass.as_ref()?, *snapshot));
                None
            }
            Call::Wake => {
                idle.wake();
                None
            }
            Call::Held => {
                call.reply(&idle.held());
                None
            }
            Call::Step(errand) => {
                let lake = self.clone();
                let step = async move { lake.take_step(errand, false).await.map_err(Error::from) };
                self.spawn(async move { call.reply(&step.await) });
                None
            }
            Call::Compact(shard, phase) => {
                let lake = self.clone();
                self.spawn(async move { call.reply(&lake.compact_shard(shard, phase).await) });
                None
            }
        }
    }

    async fn carry_out(self, request: Output<Responder>, may_found: bool) -> Input<Responder> {
        match request {
            Output::Offer { to, number, mut offer } => {
                if !self.are_still_stored(&offer.batches).await {
                    offer.batches.clear();
                }
                Input::Answered(number, self.offer(to, offer).await)
            }
            Output::ReadHead => {
                Input::Head(match logged("read head", self.objects.read_state(may_found).await) {
                    Some(Some((state, tag))) => HeadRead::Found(state, tag),
                    Some(None) => HeadRead::Absent,
                    None => HeadRead::Failed,
                })
            }
            Output::PutHead(commit) if !self.may_commit(&commit.state.head).await => {
                Input::HeadPut(None)
            }
            Output::PutHead(commit) => {
                let (began, head) = (Instant::now(), commit.state.head.clone());
                let is_first = head.has_jumped() || head.snapshot == SnapshotId(1);
                let new_reign = self.objects.canvass.as_ref().filter(|_| is_first);
                new_reign.inspect(|canvass| canvass.set_reign(Reign::Unbegun));
                let put = logged("commit", self.objects.commit(commit).await);
                match put {
                    Some(Some(_)) => {
                        new_reign.inspect(|canvass| self.begin_reign(canvass, head.snapshot));
                        metrics::histogram!("tidewater_lake_commit_seconds")
                            .record(began.elapsed());
                        metrics::gauge!("tidewater_lake_snapshot").set(head.snapshot.0 as f64);
                        self.after_commit(head);
                    }
                    Some(None) => {
                        tracing::info!(snapshot = %head.snapshot, "another node committed first")
                    }
                    None => self.after_failed_commit(),
                }
                Input::HeadPut(put.flatten())
            }
            Output::Load(shard) => {
                let loaded = logged("load a shard", first_in_line(self.load(shard)).await);
                if let Some(Checkpoint { databases, .. }) = &loaded {
                    tracing::info!(%shard, databases = databases.len(), "ingesting a shard");
                }
                Input::Loaded(shard, loaded)
            }
            Output::Write { id, files } => {
                Input::Written(id, logged("write a file", self.write(id, files).await))
            }
            Output::TryPut => Input::TriedPut(self.try_put().await),
            Output::Receipt(..) | Output::Answer(..) | Output::Beat(_) | Output::Settle { .. } => {
                Input::Tick
            }
        }
    }

    async fn try_put(&self) -> bool {
        let (store, path) = (self.store().clone(), Path::from(format!("probe/{}", self.net.me())));
        let once = PutOptions { extensions: Limit::OneTry.into(), ..PutOptions::default() };
        let is_stored = store.put_opts(&path, "".into(), once).await.is_ok();
        if is_stored {
            // If this fails, the next trial replaces it.
            self.spawn(async move { drop(store.delete(&path).await) });
        }
        is_stored
    }

    /// Whether a `head` is still the one to put, given what others know.
    async fn may_commit(&self, head: &Head) -> bool {
        let is_sure = self.objects.assure().await.is_ok();
        let heard = *self.objects.heard.lock();
        let counts_afresh = head.snapshot == SnapshotId(1) && heard == Heard::OF_SOME_LAKE;
        is_sure && !counts_afresh && !head.lacks(heard)
    }

    /// Whether all of their files are known to be in the store. If not, none is offered, and their
    /// records are sent again. A bundle that joined the lake in two commits could be deleted in between.
    async fn are_still_stored(&self, batches: &[Batch]) -> bool {
        let mut paths = BTreeSet::new();
        for batch in batches {
            let files = batch.parts.iter().chain([&batch.written]).map(|it| it.fresh.file.id);
            paths.extend(files.map(|id| id.path(Some(batch.shard), Kind::Parquet)));
        }
        let missing = logged("find a file", self.objects.missing(Vec::from_iter(paths)).await);
        let Some(missing) = missing else { return false };
        self.note_lost_parts(missing.iter().filter_map(ObjectId::from_path));
        missing.is_empty() || planted("ignore-the-fence")
    }

    pub(crate) async fn offer(&self, to: NodeId, offer: Offer) -> Option<Arc<Bulletin>> {
        let time = *self.offer_time.lock();
        self.net.call(to, Service::Lake, &Call::Offer(offer.into()), time).await.ok().flatten()
    }

    pub(crate) async fn load(&self, shard: ShardId) -> Outcome<Checkpoint> {
        let head = self.objects.newest().await?;
        let (cut, mark) = (Cut::at(head.snapshot), head.shard(shard)?.mark);
        let target =
            Target { shard, lane: Lane::Log, cut, rows: Rows::Live, databases: ALL_DATABASES };
        let of = &target;
        let deleted = |head: Arc<Head>| async move { deleted(&self.objects, &head, of).await };
        let deleted = self.objects.planned(cut.snapshot, deleted).await?.into_iter().collect();
        let envelope = [&STORED_ROW[..], &[Envelope::DbName]].concat();
        let want = Want::new(target, &envelope, Values::Encoded);
        let mut batches = read(self.objects.clone(), Want { purpose: Purpose::Compact, ..want });
        let reading = self.on_own_thread(first_in_line(async move {
            let mut databases = Vec::new();
            while let Some(batch) = batches.try_next().await? {
                let (ids, names) = (batch.databases(), batch.names());
                let rows = stored_rows(&batch).into_iter().enumerate();
                for (at, row) in rows.filter(|(_, row)| row.rowid == log::POSITION_ROW) {
                    let link = row.logged_record()?.link();
                    databases.push((DbId(ids[at]), link, names.value(at).into()));
                }
            }
            Ok(databases)
        }));
        let databases: Vec<_> = reading.await?;
        Ok(Checkpoint { snapshot: head.snapshot, mark, databases, deleted })
    }

    async fn write(
        &self,
        id: ObjectId,
        files: Vec<(ShardId, Vec<Taken>)>,
    ) -> Outcome<Vec<Written>> {
        let first = files[0].0;
        let encode = |(_, records): (_, Vec<Taken>)| {
            metrics::counter!("tidewater_lake_records_total").increment(records.len() as u64);
            let version = self.objects.latest().version;
            self.on_own_thread(async move {
                let (written, bytes) = encode_fresh(id, &records);
                Ok((written, crate::parity::with_parity(bytes, version)))
            })
        };
        let (written, bytes) =
            bundle(try_join_all(Vec::from_iter(files.into_iter().map(encode))).await?);
        let path = written[0].fresh.file.id.path(Some(first), Kind::Parquet);
        self.put_fresh(&path, id, bytes.clone()).await?;
        written.iter().for_each(|it| self.objects.cache.originals.keep(&it.fresh.file, &bytes));
        Ok(written)
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Call>("lake-call");
    tidewater_golden::message::<crate::protocol::Bulletin>("lake-bulletin");
    tidewater_golden::message::<crate::canvass::Word>("lake-word");
}
