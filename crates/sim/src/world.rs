//! Simulated time, machines and the network between them.

use crate::check::History;
use crate::choices::ms;
use crate::coverage::reached;
use crate::edges::Edge;
use crate::lakes::Lake;
use crate::operator::Directory;
use crate::plan::Plan;
use crate::store::Store;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;
use tidewater_model::{NodeId, Timestamp};

/// Where the clients and the operator are. It reaches every node, even one that its peers can't.
pub const OUTSIDE: NodeId = NodeId(0);
pub const STORE: NodeId = NodeId(200);
/// 2027-01-01.
pub const START: Timestamp = Timestamp(1_798_761_600_000_000);
/// No run needs this many. One that does is spinning.
const MOST_STEPS: u64 = 3_000_000;
pub const LONGEST_DELAY: Duration = ms(4096);
/// What a lost packet costs a message under TCP.
const RETRANSMISSION: Duration = ms(200);

thread_local! {
    pub static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[derive(Default)]
pub struct Machine {
    /// Counts its starts. `None` while it is down.
    pub run: Option<u64>,
    pub is_destroyed: bool,
    pub paused_until: Duration,
    pub clock_error_ms: i64,
    pub loses_packets: bool,
    pub sickness: Option<crate::uneven::Sickness>,
    /// When a narrow link will have carried what has been sent to it.
    pub link_free_at: Duration,
}

/// One run of one node. What is meant for it is dropped once it has ended.
#[derive(Clone, Copy, PartialEq)]
pub struct Process {
    pub node: NodeId,
    run: Option<u64>,
}

type Action = Box<dyn FnOnce(&mut World)>;
type Then<R> = Box<dyn FnOnce(&mut World, Option<R>)>;

/// The way back to a caller. The first of its answers and its timeout wins.
pub struct Caller<R> {
    process: Process,
    then: Rc<Cell<Option<Then<R>>>>,
}

impl<R> Clone for Caller<R> {
    fn clone(&self) -> Self {
        Self { process: self.process, then: self.then.clone() }
    }
}

pub struct World {
    pub plan: Plan,
    pub rng: SmallRng,
    pub now: Duration,
    actions: BTreeMap<(Duration, u64), Action>,
    serial: u64,
    pub machines: BTreeMap<NodeId, Machine>,
    /// Each loses what the first node sends to the second.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub is_stormy: bool,
    pub storms_ended: u32,
    /// Until then, what edges say to each other apart from Raft is said again much later, or only then.
    pub echoes_until: Duration,
    pub interrupts_copies_until: Duration,
    pub edges: BTreeMap<NodeId, Edge>,
    pub lakes: BTreeMap<NodeId, Lake>,
    pub store: Store,
    pub directory: Directory,
    pub grantors: crate::leases::Grantors,
    pub history: History,
    pub update: crate::updates::Update,
    /// All that listeners have been given.
    pub heard: Vec<tidewater_model::record::Record>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        NOW.set(Duration::ZERO);
        let mut rng = SmallRng::seed_from_u64(seed);
        let plan = Plan::new(&mut rng);
        tracing::info!("{plan:?}");
        let nodes = plan.edges().into_iter().chain(plan.lakes.clone());
        let always_up =
            [OUTSIDE, STORE].map(|id| (id, Machine { run: Some(0), ..Machine::default() }));
        Self {
            machines: nodes.map(|id| (id, Machine::default())).chain(always_up).collect(),
            edges: plan.edges().into_iter().map(|id| (id, Edge::default())).collect(),
            plan,
            rng,
            now: Duration::ZERO,
            actions: BTreeMap::new(),
            serial: 0,
            cuts: BTreeSet::new(),
            is_stormy: false,
            storms_ended: 0,
            echoes_until: Duration::ZERO,
            interrupts_copies_until: Duration::ZERO,
            lakes: BTreeMap::new(),
            store: Store::default(),
            directory: Directory::default(),
            grantors: Default::default(),
            history: History::default(),
            update: Default::default(),
            heard: Vec::new(),
        }
    }

    pub fn step(&mut self) {
        let ((at, _), action) = self.actions.pop_first().expect("the script waits for something");
        assert!(self.serial < MOST_STEPS, "recovery: the cluster is spinning at {at:?}");
        self.now = at;
        NOW.set(at);
        action(self);
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("a node of this cluster")
    }

    pub fn process(&self, node: NodeId) -> Process {
        Process { node, run: self.machines[&node].run }
    }

    pub fn is_awake(&self, node: NodeId) -> bool {
        self.machines[&node].run.is_some() && self.machines[&node].paused_until <= self.now
    }

    pub fn wall_clock(&self, node: NodeId) -> Timestamp {
        Timestamp(START.plus(self.now).0 + self.machines[&node].clock_error_ms * 1000)
    }

    /// Starts a node, unless it is running or destroyed.
    pub fn start(&mut self, node: NodeId) {
        let (run, machine) = (self.next_serial(), self.machine(node));
        if machine.run.is_some() || machine.is_destroyed {
            return;
        }
        tracing::info!("node {node} starts");
        (machine.run, machine.paused_until) = (Some(run), Duration::ZERO);
        if self.edges.contains_key(&node) { self.start_edge(node) } else { self.start_lake(node) }
    }

    /// Ends a node's process. Its disk keeps even what was not synced.
    pub fn kill(&mut self, node: NodeId) {
        self.machine(node).run = None;
        self.lakes.remove(&node);
        if let Some(edge) = self.edges.get_mut(&node) {
            edge.running = None;
        }
    }

    /// About `span`: between a half and one and a half of it.
    pub fn about(&mut self, span: Duration) -> Duration {
        span.mul_f64(self.rng.random_range(0.5..1.5))
    }

    pub fn after(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        let key = (self.now + delay, self.next_serial());
        self.actions.insert(key, Box::new(action));
    }

    /// As [`World::after_in`], but with no delay it runs `action` at once.
    pub fn hold_up(
        &mut self,
        node: NodeId,
        delay: Duration,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        if delay.is_zero() {
            action(self)
        } else {
            self.after_in(self.process(node), delay, action)
        }
    }

    /// Runs `action` after `delay` and any pause, unless the process has ended by then.
    pub fn after_in(
        &mut self,
        process: Process,
        delay: Duration,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        self.after(delay, move |world| world.when_awake(process, Box::new(action)));
    }

    fn when_awake(&mut self, process: Process, action: Action) {
        let machine = &self.machines[&process.node];
        if process.run.is_none() || machine.run != process.run {
            return;
        }
        match machine.paused_until.checked_sub(self.now).filter(|left| !left.is_zero()) {
            Some(left) => self.after(left, move |world| world.when_awake(process, action)),
            None => action(self),
        }
    }

    fn misbehaves(&mut self, how: &'static str) -> bool {
        let does = self.is_stormy && self.rng.random_bool(self.plan.message_faults);
        if does {
            reached(how);
        }
        does
    }

    /// How long a message takes, or `None` if it is lost.
    fn transit(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        if self.cuts.contains(&(from, to)) || self.misbehaves("fault: message lost") {
            return None;
        }
        let is_far = from != OUTSIDE
            && to != OUTSIDE
            && self.plan.region_of(from) != self.plan.region_of(to);
        let link = if is_far { self.plan.one_way_between_regions } else { Duration::ZERO };
        let is_late = self.misbehaves("fault: message late");
        let extra =
            if is_late { LONGEST_DELAY / (1 << self.rng.random_range(0..12)) } else { ms(0) };
        let is_lossy = [from, to].iter().any(|node| self.machines[node].loses_packets);
        let resent = if is_lossy && self.rng.random_bool(0.1) { RETRANSMISSION } else { ms(0) };
        Some(link + extra + resent + self.about(Duration::from_micros(150)))
    }

    /// Delivers at most once, to whichever run of `to` is up by then.
    pub fn send_once(
        &mut self,
        from: NodeId,
        to: NodeId,
        deliver: impl FnOnce(&mut Self) + 'static,
    ) {
        if let Some(delay) = self.transit(from, to) {
            self.after(delay, move |world| world.when_awake(world.process(to), Box::new(deliver)));
        }
    }

    pub fn send(
        &mut self,
        from: NodeId,
        to: NodeId,
        deliver: impl FnOnce(&mut Self) + Clone + 'static,
    ) {
        if self.misbehaves("fault: message doubled") {
            self.send_later(from, to, deliver.clone());
        }
        self.send_once(from, to, deliver);
    }

    pub fn send_later(
        &mut self,
        from: NodeId,
        to: NodeId,
        deliver: impl FnOnce(&mut Self) + 'static,
    ) {
        let delay = LONGEST_DELAY / (1 << self.rng.random_range(0..8));
        self.after(delay, move |world| world.send_once(from, to, deliver));
    }

    /// Starts a call. `then` gets the answer, or `None` after `timeout`, or at once if `to` is down.
    pub fn caller<R: 'static>(
        &mut self,
        from: NodeId,
        to: NodeId,
        timeout: Duration,
        then: impl FnOnce(&mut Self, Option<R>) + 'static,
    ) -> Caller<R> {
        let caller = Caller {
            process: self.process(from),
            then: Rc::new(Cell::new(Some(Box::new(then) as _))),
        };
        let timeout = if self.machines[&to].run.is_none() { ms(20) } else { timeout };
        let late = caller.clone();
        self.after_in(caller.process, timeout, move |world| late.resume(world, None));
        caller
    }

    pub fn answer<R: 'static>(&mut self, from: NodeId, caller: Caller<R>, answer: R) {
        if let Some(delay) = self.transit(from, caller.process.node) {
            self.after_in(caller.process, delay, move |world| caller.resume(world, Some(answer)));
        }
    }
}

impl<R> Caller<R> {
    fn resume(self, world: &mut World, answer: Option<R>) {
        if let Some(then) = self.then.take() {
            then(world, answer);
        }
    }
}
