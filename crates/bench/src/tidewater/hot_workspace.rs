//! `tidewater bench --scenario hot-workspace`: one workspace is offered more than it can take.
//!
//! The generator acts as app servers do. Each workspace has a bounded number of requests out, and
//! drops what falls due beyond that. The hot workspace has its own connections, opened as needed,
//! so that the others' requests never wait behind its own in the generator.

use super::scenario::Figures;
use super::{Edges, Tidewater};
use crate::fleet::{Answer, Fleet};
use crate::measure::{Measurement, summarise};
use crate::traffic::{Client, Load, Tally, Timer, Traffic, on_threads};
use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

const LONGEST_STRETCH: Duration = Duration::from_secs(30);
/// `@libsql/client`'s default concurrency.
const OUT_PER_WORKSPACE: usize = 20;
/// For all workspaces. Each request takes a file descriptor.
const OUT_IN_ALL: usize = 14_000;
/// The hot workspace's, when it is asked what it can take, and when it is offered ten times that.
const OUT_FOR_HOT: [usize; 2] = [96, 960];
/// The hot workspace's requests fall due in bunches, since a timer for each would cost too much.
const HOT_TICK: Duration = Duration::from_micros(250);
const HOT: usize = 0;
const REST: usize = 1;

/// One stretch of traffic. Workspaces are numbered from the busiest.
#[derive(Clone, Copy)]
struct Offer {
    load: Load,
    /// Requests a second to the first workspace, besides its usual ones.
    hot_per_second: f64,
    out_for_hot: usize,
}

fn kind_of(db: u32) -> usize {
    if db == 0 { HOT } else { REST }
}

/// What became of the requests of one kind of workspace.
#[derive(Clone, Default)]
struct Fate {
    tally: Tally,
    dropped: u64,
    /// Those answered during the measured time, whenever they were sent.
    served: u64,
}

impl Fate {
    fn add(&mut self, other: &Self) {
        self.tally.add(&other.tally);
        (self.dropped, self.served) = (self.dropped + other.dropped, self.served + other.served);
    }

    fn failed(&self) -> u64 {
        self.tally.refused + self.tally.unknown
    }

    /// Of the answers to reads and writes together.
    fn ms(&self, quantile: f64) -> f64 {
        (self.tally.reads.clone() + &self.tally.writes).value_at_quantile(quantile) as f64 / 1000.0
    }
}

fn total(fates: &[Fate]) -> Fate {
    let mut total = Fate::default();
    fates.iter().for_each(|fate| total.add(fate));
    total
}

impl Tidewater {
    /// The others get `load` throughout, and the first workspace ten times what it took alone.
    pub fn flood_one(
        &self,
        fleet: &'static Fleet,
        load: Load,
    ) -> Result<(Measurement, Figures, u64)> {
        let load = Load { time: load.time.min(LONGEST_STRETCH), ..load };
        let usual = Offer { load, hot_per_second: 0.0, out_for_hot: OUT_FOR_HOT[0] };
        let per_second = |fate: &Fate| (fate.served as f64 / load.time.as_secs_f64()).round();
        let calm = self.stretch("the usual traffic", fleet, usual)?;
        let alone =
            Offer { load: Load { writes_per_second: 0.0, ..load }, hot_per_second: 1e9, ..usual };
        let alone = self.stretch("one workspace alone, as fast as it answers", fleet, alone)?;
        let hot_per_second = 10.0 * per_second(&alone[HOT]);
        let flood = Offer { hot_per_second, out_for_hot: OUT_FOR_HOT[1], ..usual };
        let flood = self.stretch("both, and ten times as much for the one", fleet, flood)?;
        let figures = Figures::from([
            ("hot_can_take_per_second", json!(per_second(&alone[HOT]))),
            ("hot_offered_per_second", json!(hot_per_second)),
            ("hot_served_per_second", json!(per_second(&flood[HOT]))),
            ("hot_p50_ms", json!(flood[HOT].ms(0.5))),
            ("hot_p99_ms", json!(flood[HOT].ms(0.99))),
            ("hot_failed", json!(flood[HOT].failed())),
            ("others_usual_p99_ms", json!(calm[REST].ms(0.99))),
            ("others_p99_ms", json!(flood[REST].ms(0.99))),
            ("others_unserved", json!(flood[REST].failed() + flood[REST].dropped)),
        ]);
        Ok(conclude(load, figures, &[calm, alone, flood]))
    }

    fn stretch(&self, name: &str, fleet: &'static Fleet, offer: Offer) -> Result<[Fate; 2]> {
        ensure!(offer.load.traffic == Traffic::Plain, "this scenario sends only plain traffic");
        eprintln!("  offering {name}");
        let most_out = |db| if kind_of(db) == REST { OUT_PER_WORKSPACE } else { offer.out_for_hot };
        let room: Arc<[_]> =
            (0..fleet.databases()).map(|db| Arc::new(Semaphore::new(most_out(db)))).collect();
        let (connected, start) = (Barrier::new(offer.load.threads), OnceLock::new());
        let threads = on_threads(offer.load.threads, async |_| {
            let most = OUT_IN_ALL / offer.load.threads;
            let mut edges = Vec::new();
            for _kind in [HOT, REST] {
                edges.push(self.edges(offer.load.threads, OUT_IN_ALL).await);
            }
            connected.wait();
            let start = *start.get_or_init(Instant::now);
            let measured = start + (offer.load.time / 2).min(Duration::from_secs(5));
            let app = Rc::new(App {
                edges,
                room: room.clone(),
                own_room: Arc::new(Semaphore::new(most)),
                measured: measured..measured + offer.load.time,
                fates: RefCell::default(),
                fleet,
                offer,
            });
            app.offer_share(start).await?;
            let _all_back = app.own_room.acquire_many(most as u32).await?;
            Ok(app.fates.take())
        })?;
        let of_kind =
            |kind: usize| total(&Vec::from_iter(threads.iter().map(|it| it[kind].clone())));
        let fates = [HOT, REST].map(of_kind);
        total(&fates).tally.print_failures();
        Ok(fates)
    }
}

/// The last stretch's measurement, and the wrong answers of them all.
fn conclude(load: Load, figures: Figures, stretches: &[[Fate; 2]]) -> (Measurement, Figures, u64) {
    let last = total(stretches.last().expect("some stretches"));
    let mut run = summarise(&last.tally, load.time.as_secs_f64());
    run.offered_writes_per_second = load.writes_per_second;
    (run, figures, total(stretches.as_flattened()).tally.wrong)
}

/// One thread of the generator.
struct App {
    /// For each kind of workspace.
    edges: Vec<Edges>,
    fleet: &'static Fleet,
    offer: Offer,
    /// For each workspace's requests, from all threads.
    room: Arc<[Arc<Semaphore>]>,
    own_room: Arc<Semaphore>,
    measured: std::ops::Range<Instant>,
    fates: RefCell<[Fate; 2]>,
}

impl App {
    async fn offer_share(self: &Rc<Self>, start: Instant) -> Result<()> {
        let Offer { load, hot_per_second, .. } = self.offer;
        let per_second =
            load.writes_per_second * (1.0 + load.reads_per_write) / load.threads as f64;
        let per_tick = hot_per_second * HOT_TICK.as_secs_f64() / load.threads as f64;
        let (mut random, timer, end) = (SmallRng::from_os_rng(), Timer::new()?, self.measured.end);
        let first = |rate: f64| if rate > 0.0 { start } else { end };
        let (mut usual, mut hot, mut owed) = (first(per_second), first(per_tick), 0.0);
        while usual.min(hot) < end {
            timer.wait_until(usual.min(hot)).await?;
            if usual <= hot {
                let (db, _) = self.fleet.pick_table(&mut random);
                self.send(db, usual, &mut random);
                usual +=
                    Duration::from_secs_f64(random.sample::<f64, _>(rand_distr::Exp1) / per_second);
            } else {
                owed += per_tick;
                while owed >= 1.0 && self.send(0, hot, &mut random) {
                    owed -= 1.0;
                }
                (owed, hot) = (owed.fract(), hot + HOT_TICK);
            }
        }
        Ok(())
    }

    /// Says whether there was room for the request.
    fn send(self: &Rc<Self>, db: u32, due: Instant, random: &mut SmallRng) -> bool {
        let (kind, counts) = (kind_of(db), self.measured.contains(&due));
        let rooms = [&self.room[db as usize], &self.own_room];
        let permits @ [Ok(_), Ok(_)] = rooms.map(|room| room.clone().try_acquire_owned()) else {
            self.fates.borrow_mut()[kind].dropped += u64::from(counts);
            return false;
        };
        let is_write = random.random_bool(1.0 / (1.0 + self.offer.load.reads_per_write));
        let (request, app) = (self.fleet.next_in(random, db, is_write), self.clone());
        tokio::task::spawn_local(async move {
            let note = |outcome: Result<Answer<'_>, _>| {
                let fate = &mut app.fates.borrow_mut()[kind];
                fate.served += u64::from(outcome.is_ok() && app.measured.contains(&Instant::now()));
                match counts {
                    true => fate.tally.note(app.fleet, &request, due, outcome),
                    false => fate.tally.wrong += u64::from(!app.fleet.settle(&request, &outcome)),
                }
            };
            app.edges[kind].send(app.fleet, &request, note).await;
            drop(permits);
        });
        true
    }
}
