//! Lets the clients, the operator and the script be written as tasks that wait on simulated time.

use crate::world::{OUTSIDE, World};
use futures::channel::oneshot;
use futures::executor::LocalSpawner;
use futures::task::LocalSpawnExt;
use rand::Rng;
use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;
use tidewater_edge::Reply;
use tidewater_model::home::{GroupCall, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId};

#[derive(Clone)]
pub struct Sim {
    world: Rc<RefCell<World>>,
    spawner: LocalSpawner,
}

impl Sim {
    pub fn new(world: World, spawner: LocalSpawner) -> Self {
        Self { world: Rc::new(RefCell::new(world)), spawner }
    }

    /// Never hold it across a wait.
    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut World) -> T) -> T {
        act(&mut self.world())
    }

    pub fn now(&self) -> Duration {
        self.world().now
    }

    pub fn chance(&self, chance: f64) -> bool {
        self.world().rng.random_bool(chance)
    }

    pub fn pick<T: Clone>(&self, options: &[T]) -> T {
        crate::choices::pick(&mut self.world().rng, options)
    }

    pub fn spawn(&self, task: impl AsyncFnOnce(Self) + 'static) {
        let sim = self.clone();
        self.spawner.spawn_local(async move { task(sim).await }).expect("the run is under way");
    }

    /// Waits for about `span`.
    pub async fn sleep(&self, span: Duration) {
        self.sleep_until(self.with(|world| world.now + world.about(span))).await;
    }

    pub async fn sleep_until(&self, time: Duration) {
        let (wake, woken) = oneshot::channel();
        self.with(|world| world.after(time.saturating_sub(world.now), move |_| _ = wake.send(())));
        _ = woken.await;
    }

    /// `None` if the outcome is unknown. `via` is the node that forwards the call, or [`OUTSIDE`].
    pub async fn group_call(
        &self,
        via: NodeId,
        to: NodeId,
        group: GroupId,
        mut call: GroupCall,
        timeout: Duration,
    ) -> Option<Reply> {
        let (reply, replied) = oneshot::channel();
        self.with(|world| {
            let caller = world.caller(OUTSIDE, to, timeout, move |_, it| _ = reply.send(it));
            // Only what is safe to repeat is ever sent twice.
            let may_repeat = match &mut call {
                GroupCall::Sql { request, witness, .. } => {
                    *witness = world.witness(via, group);
                    request.idempotency_key.is_some()
                }
                _ => true,
            };
            let deliver = move |world: &mut World| world.serve_call(to, via, group, call, caller);
            if may_repeat {
                world.send(via, to, deliver)
            } else {
                world.send_once(via, to, deliver)
            }
        });
        replied.await.ok()?
    }

    pub async fn node_call(&self, to: NodeId, call: NodeCall) -> Option<NodeStatus> {
        let (reply, replied) = oneshot::channel();
        self.with(|world| {
            let caller =
                world.caller(OUTSIDE, to, Duration::from_secs(1), |_, it| _ = reply.send(it));
            world.send(OUTSIDE, to, move |world| world.serve_node_call(to, &call, &caller));
        });
        replied.await.ok()?
    }
}
