//! Sends the traffic to each variant in short turns, and notes what each turn cost.

use crate::clients::ClientKind;
use crate::costs::{Costs, Reading};
use crate::fleet::Fleet;
use crate::tidewater::Tidewater;
use crate::traffic::{Load, Sender, Tally, Target, on_threads};
use anyhow::Result;
use rand::seq::SliceRandom;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

/// No request falls due in the end of a turn, so that its work isn't charged to the next.
const REST: Duration = Duration::from_millis(40);
/// The threads' times are read this long before a turn ends.
const READ_BEFORE: Duration = Duration::from_millis(15);

/// A variant that is ready for traffic.
#[derive(Clone, Copy)]
pub struct Entrant<'a> {
    pub cluster: &'a Tidewater,
    pub fleet: &'static Fleet,
    pub clients: ClientKind,
}

pub struct Turn {
    pub entrant: usize,
    pub tally: Tally,
    /// Of each entrant's cluster.
    pub costs: Vec<Costs>,
}

/// In each round, every entrant has one turn of traffic. Their order is drawn anew, so that nothing
/// that recurs, such as a checkpoint, keeps falling on one of them.
pub fn play(entrants: &[Entrant], load: Load, rounds: usize, turn: Duration) -> Result<Vec<Turn>> {
    let mut order: Vec<_> = (0..entrants.len()).cycle().take(rounds * entrants.len()).collect();
    order.chunks_mut(entrants.len()).for_each(|round| round.shuffle(&mut rand::rng()));
    let (all, start) = (Barrier::new(load.threads + 1), OnceLock::new());
    let begins = |number: usize| *start.get_or_init(Instant::now) + (turn + REST) * number as u32;

    let send = async |_| {
        let connect =
            entrants.iter().map(|it| it.cluster.clients_of_kind(it.clients, load.threads));
        let clients =
            Vec::from_iter(futures::future::join_all(connect).await.into_iter().map(Rc::new));
        all.wait();
        let tallies = async {
            let tallies = Rc::new(RefCell::new(vec![Tally::default(); order.len()]));
            let mut sender = Sender::new(load)?;
            for (number, &entrant) in order.iter().enumerate() {
                let mut due = begins(number) + sender.next_gap();
                while due < begins(number) + turn {
                    let (client, fleet) = (&clients[entrant], entrants[entrant].fleet);
                    sender.send(client, fleet, due, (&tallies, number), None).await?;
                    due += sender.next_gap();
                }
            }
            sender.finish().await?;
            anyhow::Ok(tallies.take())
        };
        let tallies = tallies.await;
        all.wait();
        tallies
    };

    std::thread::scope(|scope| {
        let sending = scope.spawn(|| on_threads(load.threads, send));
        let read =
            || Vec::from_iter(entrants.iter().map(|it| Reading::of(&it.cluster.processes())));
        all.wait();
        let (mut last, mut turns) = (read(), Vec::new());
        for (number, &entrant) in order.iter().enumerate() {
            let due = begins(number + 1) - READ_BEFORE;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let now = read();
            let costs = now.iter().zip(&last).map(|(now, last)| now.since(last)).collect();
            turns.push(Turn { entrant, tally: Tally::default(), costs });
            last = now;
        }
        all.wait();
        for tallies in sending.join().expect("the client threads")? {
            turns.iter_mut().zip(&tallies).for_each(|(turn, tally)| turn.tally.add(tally));
        }
        Ok(turns)
    })
}
