//! Drives each lake node's real ingest and commit.

use crate::choices::ms;
use crate::coverage::reached;
use crate::store::Store;
use crate::uneven::Sickness;
use crate::world::{Caller, OUTSIDE, Process, STORE, World};
use rand::Rng;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::manifest::Stored;
use tidewater_lake::protocol::{Bulletin, HeadRead, Input, Node, Now, Offer, Output, TICK};
use tidewater_model::NodeId;
use tidewater_model::lineage::ClusterId;
use tidewater_model::shipping::{LONGEST_WAIT, Part, Receipt, Shipment};

pub const CLUSTER: ClusterId = ClusterId(1);
const CALL_TIMEOUT: Duration = ms(8000);
const MOST_SHARDS: u32 = 16;
const STORE_TIMEOUT: Duration = ms(2000);

pub type Lake = Node<LakeCaller>;

pub enum LakeCaller {
    Edge(Caller<Option<Receipt>>),
    Writer(Caller<Option<Arc<Bulletin>>>),
}

impl World {
    pub fn start_lake(&mut self, node: NodeId) {
        self.lakes.insert(node, Lake::new(node, CLUSTER, self.plan.shards, self.rng.random()));
        self.tick_lake(self.process(node));
    }

    fn tick_lake(&mut self, process: Process) {
        self.step_lake(process.node, Input::Tick);
        self.after_in(process, TICK, move |world| world.tick_lake(process));
    }

    pub fn ship(
        &mut self,
        from: NodeId,
        to: NodeId,
        shipment: Shipment,
        then: impl FnOnce(&mut Self, Option<Receipt>) + 'static,
    ) {
        self.store.ledger.note_shipment(&shipment);
        let links: Vec<_> = shipment.records.iter().map(|it| (it.db, it.link())).collect();
        // An edge keeps waiting for a node that is slow, but gives signs of life.
        let is_slow = self.machine(to).sickness.is_some_and(|it| it != Sickness::ClosedPort);
        let timeout = if is_slow { LONGEST_WAIT } else { CALL_TIMEOUT };
        let caller =
            self.caller(from, to, timeout, move |world, receipt: Option<Option<Receipt>>| {
                let receipt = receipt.flatten();
                receipt
                    .iter()
                    .for_each(|receipt| world.store.ledger.check_confirmed(&links, receipt));
                then(world, receipt);
            });
        let has_records = !shipment.records.is_empty();
        let deliver = move |world: &mut Self| {
            if let Some(part) = shipment.part {
                return world.store_part(to, caller, *part);
            }
            world.store.ledger.note_arrival(&shipment);
            let mut shipment = shipment;
            world.store.fill_in_parts(&mut shipment.records);
            let delay = world.time_in_link(to, shipment.records.len(), true);
            let input = Input::Ship(LakeCaller::Edge(caller), shipment);
            world.hold_up(to, delay, move |world| world.step_lake(to, input));
        };
        if has_records && self.store.holds_shipments_of == Some(from) {
            reached("fault: shipment held back, then delivered twice");
            for deliver in [deliver.clone(), deliver] {
                let delay = ms(self.rng.random_range(2000..8000));
                self.after(delay, move |world| world.send_once(STORE, to, deliver));
            }
        } else {
            self.send(from, to, deliver);
        }
    }

    /// Asks once. It may be committed later, or never.
    pub fn reshard(&mut self) {
        let Some(head) = self.store.head() else { return };
        let shards = head.shard_count() << self.rng.random_range(1..=2);
        if shards > MOST_SHARDS {
            return;
        }
        tracing::info!("asking for {shards} shards");
        self.offer_to_committer(Offer { reshard: Some(shards), ..Offer::default() });
    }

    pub fn offer_to_committer(&mut self, offer: Offer) {
        let Some(to) = self.store.head().map(|head| head.committer) else { return };
        let caller = self.caller(OUTSIDE, to, CALL_TIMEOUT, |_, _| {});
        self.send(OUTSIDE, to, move |world| {
            world.step_lake(to, Input::Offer(LakeCaller::Writer(caller), offer));
        });
    }

    /// A part that is stored may never be acknowledged.
    fn store_part(&mut self, node: NodeId, edge: Caller<Option<Receipt>>, part: Part) {
        if !self.lakes.contains_key(&node) {
            return;
        }
        let caller = self.caller(node, STORE, STORE_TIMEOUT, move |world, part: Option<_>| {
            let receipt = part.map(|part| Receipt { part: Some(part), ..Receipt::default() });
            world.answer(node, edge, receipt);
        });
        self.send_once(node, STORE, move |world| {
            let stored = world.store.write_part(part).encode();
            world.answer(STORE, caller, stored);
        });
    }

    fn step_lake(&mut self, node: NodeId, input: Input<LakeCaller>) {
        let (now, mut outputs) =
            (Now { wall: self.wall_clock(node), elapsed: self.now }, Vec::new());
        let Some(lake) = self.lakes.get_mut(&node) else { return };
        tracing::info_span!("lake", %node).in_scope(|| lake.step(input, now, &mut outputs));
        for output in outputs {
            let work = match &output {
                Output::Write { files, .. } => files.iter().map(|(_, records)| records.len()).sum(),
                Output::PutHead(_) => 1,
                _ => 0,
            };
            let delay = self.time_on_cpu(node, work);
            self.hold_up(node, delay, move |world| world.carry_out(node, output));
        }
    }

    fn call_lake(
        &mut self,
        from: NodeId,
        to: NodeId,
        input: impl FnOnce() -> Input<LakeCaller> + Clone + 'static,
    ) {
        self.send(from, to, move |world| {
            let delay = if from == to { Duration::ZERO } else { world.time_in_link(to, 0, false) };
            world.hold_up(to, delay, move |world| world.step_lake(to, input()));
        });
    }

    fn carry_out(&mut self, node: NodeId, output: Output<LakeCaller>) {
        match output {
            Output::Receipt(LakeCaller::Edge(caller), receipt) => {
                receipt.iter().for_each(|receipt| self.store.ledger.check_receipt(receipt));
                self.answer(node, caller, receipt.ok());
            }
            Output::Settle { caller, mut receipt, doubts } => {
                reached("lake: a record looked up in its log");
                doubts.iter().for_each(|it| it.settle(self.store.ledger.holds(it), &mut receipt));
                self.carry_out(node, Output::Receipt(caller, Ok(receipt)));
            }
            Output::Answer(LakeCaller::Writer(caller), bulletin) => {
                self.answer(node, caller, bulletin)
            }
            Output::Receipt(..) | Output::Answer(..) => {
                panic!("an answer went to the wrong caller")
            }
            Output::Offer { to, number, offer } => {
                let caller = self.caller(node, to, CALL_TIMEOUT, move |world, bulletin| {
                    world.step_lake(node, Input::Answered(number, bulletin.flatten()));
                });
                self.call_lake(node, to, move || Input::Offer(LakeCaller::Writer(caller), offer));
            }
            Output::Beat(to) => self.call_lake(node, to, move || Input::Beat(node)),
            Output::ReadHead => self.ask_store(
                node,
                |store| store.read_head(),
                |read| Input::Head(read.unwrap_or(HeadRead::Failed)),
            ),
            Output::PutHead(commit) => self.ask_store(
                node,
                |store| store.put_head(commit),
                |tag| {
                    if tag.is_none() {
                        reached("lake: put of head with an unknown outcome");
                    }
                    Input::HeadPut(tag.flatten())
                },
            ),
            Output::Load(shard) => {
                self.ask_store(
                    node,
                    move |store| store.load(shard),
                    move |it| Input::Loaded(shard, it.flatten()),
                );
            }
            Output::Write { id, files } => self.ask_store(
                node,
                move |store| store.write(id, files),
                move |written| Input::Written(id, written),
            ),
            Output::TryPut => self.ask_store(node, |_| (), |done| Input::TriedPut(done.is_some())),
        }
    }

    /// The request or its answer may be lost, and the request may land after its caller gave up.
    fn ask_store<R: 'static>(
        &mut self,
        node: NodeId,
        request: impl FnOnce(&mut Store) -> R + 'static,
        input: impl FnOnce(Option<R>) -> Input<LakeCaller> + 'static,
    ) {
        let caller = self.caller(node, STORE, STORE_TIMEOUT, move |world, answer| {
            world.step_lake(node, input(answer));
        });
        let takes = self.about(ms(10) + self.store.delay);
        self.send_once(node, STORE, move |world| {
            world.after(takes, |world| {
                let answer = request(&mut world.store);
                world.answer(STORE, caller, answer);
            });
        });
    }
}
