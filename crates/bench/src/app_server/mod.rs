//! One app server that uses the package in `clients/node`, and does no more than that does.
//!
//! It has one connection to each edge that it uses. It learns a database's leader only from its
//! own replies, and until then asks the name's keeper, or in a small region a random edge. What it sends
//! in one turn leaves together, as in Node. Only under a scenario does it repeat a request as the package would, since in
//! any other run a failure must show.

mod budget;
mod direct;
mod edge;
mod http2;
mod message;
mod standing;
mod watch;

pub use message::Message;

use crate::clients::ClientKind;
use crate::fleet::Failure;
use crate::http::{CANT_CONNECT, Endpoint};
use budget::RetryBudget;
use edge::Edge;
use message::Reply;
use rand::seq::IteratorRandom;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_catalog::Keepers;
use tidewater_model::NodeId;

/// The least that a run stands for.
pub const APP_SERVERS_IN_A_REGION: usize = 8;
/// The package's default for `retryFor`.
pub const RETRY_FOR: Duration = Duration::from_secs(30);
const NOT_APPLIED: [u16; 4] = [421, 425, 429, 503];
const UNKNOWN: [u16; 2] = [502, 504];
const FIRST_SILENCE: Duration = Duration::from_millis(1500);
const STEPS_FOR_AN_OVERLOAD: u32 = 4;
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// For each database, 0 or the place of its leader among the edges, counted from 1. It outlasts a
/// run, as an app server does.
pub type Leaders = Arc<[AtomicU16]>;

pub struct AppServer {
    region: String,
    edges: Vec<Rc<Edge>>,
    leaders: Leaders,
    retry_for: Duration,
    retries: RetryBudget,
}

impl AppServer {
    /// `edges` are those of every region. It connects to its own region's at once.
    pub async fn connect(
        region: &str,
        edges: &[(String, Endpoint)],
        leaders: Leaders,
        (kind, retry_for): (ClientKind, Duration),
    ) -> Self {
        let edges: Vec<_> =
            edges.iter().map(|(region, edge)| Edge::new(region, edge, kind)).collect();
        let near = edges.iter().filter(|edge| edge.region == region);
        futures::future::join_all(near.filter_map(|edge| edge.dial_if_due(true))).await;
        Self { region: region.into(), edges, leaders, retry_for, retries: RetryBudget::new() }
    }

    /// Every request of the benchmark is a lone read or has a key, so any may be repeated.
    pub async fn post(&self, db: u32, message: &Message<'_>) -> Result<Reply, Failure> {
        let deadline = Instant::now() + self.retry_for;
        let (mut tries, mut failed, mut may_be_applied) = (0, None, false);
        loop {
            failed = self.pick(db, message, failed).await;
            let outcome = match failed {
                Some(edge) => self.try_at(edge, db, message, tries).await,
                None => Err(Failure::Refused(format!("{CANT_CONNECT}: no edge answers"))),
            };
            let (is_unknown, is_refused) = match &outcome {
                Ok(reply) => (UNKNOWN.contains(&reply.status), NOT_APPLIED.contains(&reply.status)),
                Err(Failure::Unknown(_)) => (true, false),
                Err(Failure::Refused(_)) => (false, true),
            };
            if !(is_unknown || is_refused) {
                self.retries.note_answer(tries > 0);
            }
            let is_overloaded = outcome.as_ref().is_ok_and(Reply::is_overloaded);
            failed.take_if(|_| is_overloaded);
            let step = if is_overloaded { tries + STEPS_FOR_AN_OVERLOAD } else { tries };
            if !(is_unknown || is_refused) || !self.wait_to_repeat(step, deadline).await {
                // A refusal may come before its key is looked up, so only an answer speaks for all tries.
                return match may_be_applied
                    && !outcome.as_ref().is_ok_and(|it| it.answers().is_ok())
                {
                    true => {
                        Err(Failure::Unknown("one try had no reply, and the last failed".into()))
                    }
                    false => outcome,
                };
            }
            may_be_applied |= is_unknown && message.key.is_some();
            tries += 1;
        }
    }

    /// Says whether there may be another try.
    async fn wait_to_repeat(&self, first_step: u32, deadline: Instant) -> bool {
        for step in (first_step..).take_while(|_| Instant::now() < deadline) {
            if step > 0 {
                let pause = Duration::from_millis((10 << step.min(7)).min(1000));
                tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            }
            if self.retries.take() {
                return true;
            }
        }
        false
    }

    async fn try_at(
        &self,
        edge: usize,
        db: u32,
        message: &Message<'_>,
        tries: u32,
    ) -> Result<Reply, Failure> {
        let is_other = |(place, it): (usize, &Rc<Edge>)| place != edge && it.is_answering();
        let silence = match self.retry_for.is_zero() {
            true => Duration::MAX,
            false if tries == 0 && self.edges.iter().enumerate().any(is_other) => watch::SILENT,
            false => FIRST_SILENCE * (1 << tries.min(3)),
        };
        let reply = self.edges[edge].send(message, silence).await?;
        if let Some(place) = self.edges.iter().position(|it| Some(it.node()) == reply.leader) {
            let hint = self.leaders[db as usize].swap(place as u16 + 1, Relaxed);
            if place != edge && usize::from(hint) == edge + 1 {
                self.edges[edge].standing.note_stale_hint();
            }
            self.edges[place].standing.note_leads();
        }
        Ok(reply)
    }

    /// The best edge that is connected. `failed` is the one that this request tried last.
    async fn pick(&self, db: u32, message: &Message<'_>, failed: Option<usize>) -> Option<usize> {
        let answers = |place: usize| self.edges[place].is_answering();
        let is_other = |place| Some(place) != failed && answers(place);
        for _ in 0..RETRY_FOR.div_duration_f64(LOOK_AGAIN) as u32 {
            let is_sound = |place| is_other(place) && self.edges[place].is_sound();
            let best = self.nearest(db, message, failed.is_some(), is_sound);
            let best = best.or_else(|| self.nearest(db, message, true, is_other));
            if let Some(place) = best.or_else(|| failed.filter(|place| answers(*place))) {
                return Some(place);
            }
            self.edges.iter().for_each(|edge| drop(edge.dial_if_due(true)));
            tokio::time::sleep(LOOK_AGAIN).await;
        }
        None
    }

    /// It dials the better edges that it passes over, for later requests.
    fn nearest(
        &self,
        db: u32,
        message: &Message<'_>,
        may_leave: bool,
        is_fit: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let leader = usize::from(self.leaders[db as usize].load(Relaxed)).checked_sub(1);
        if leader.is_some_and(&is_fit) {
            return leader;
        }
        let region = leader.map_or(&self.region, |leader| &self.edges[leader].region);
        let (near, far): (Vec<_>, _) =
            (0..self.edges.len()).partition(|place| self.edges[*place].region == *region);
        let node = |place: &usize| NodeId(self.edges[*place].node() as u32);
        let keepers = Keepers::among(near.iter().map(node).collect());
        let fit = |mut places: Vec<usize>| {
            places.iter().for_each(|place| drop(self.edges[*place].dial_if_due(false)));
            places.retain(|place| is_fit(*place));
            places
        };
        let near = fit(near);
        let place_of = |id| near.iter().copied().find(|place| node(place) == id);
        match keepers.first_for(message.database(), |id| place_of(id).is_some()) {
            Some(keeper) => place_of(keeper),
            None if near.is_empty() && may_leave => fit(far).into_iter().choose(&mut rand::rng()),
            None => near.into_iter().choose(&mut rand::rng()),
        }
    }
}

/// The package's rule: whatever isn't a lone `SELECT` may write.
pub fn needs_key<'a>(mut statements: impl Iterator<Item = &'a str>) -> bool {
    let is_select = |sql: &str| sql.get(..6).is_some_and(|it| it.eq_ignore_ascii_case("select"));
    !statements.next().is_some_and(is_select) || statements.next().is_some()
}
