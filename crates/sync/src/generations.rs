//! Tells what a libSQL client's file holds from all that it says: a generation and a frame's number.
//!
//! The client counts the frames that it gets, and can only be sent on to the next generation. So the
//! catalog gives each generation of a database to one copy, and the copy notes which revision each count
//! of frames stands for. The first frames of a generation have every page.

use crate::calls::{Delta, Revision};
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};
use tidewater_catalog::{Router, Sql};
use tidewater_model::{Code, DbId, Result};

/// A client that is in none of a copy's last few generations downloads it again.
const KEPT: usize = 4;
/// A client empties its log only between generations. So one ends at twice the file's pages and this.
const SPARE_FRAMES: u32 = 512;
/// A client makes a request for each generation that it skips.
const MOST_SKIPPED: u32 = 100_000;
const FOLLOW_UP_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Generations(BTreeMap<u32, HashMap<u32, Stop>>);

/// Where a transaction has left clients, by the frame that they will ask for.
struct Stop {
    revision: Revision,
    /// When the first was sent there, until one has asked.
    sent_at: Option<Instant>,
}

pub enum Next {
    Send(Delta),
    GoTo(u32),
    /// The client must go to a later generation than any that the copy has.
    NeedsGeneration,
}

impl Generations {
    pub fn last(&self) -> Option<u32> {
        self.0.keys().next_back().copied()
    }

    pub fn add(&mut self, generation: u32) {
        self.0.insert(generation, HashMap::new());
        if self.0.len() > KEPT {
            self.0.pop_first();
        }
    }

    /// `since` gives what a file lacks that is at a revision, or at none.
    pub fn next(
        &mut self,
        (generation, frame): (u32, u32),
        now: Instant,
        since: impl FnOnce(Option<Revision>) -> Delta,
    ) -> Next {
        let onward = self.0.keys().find(|it| **it > generation);
        let onward = onward.map_or(Next::NeedsGeneration, |it| Next::GoTo(*it));
        let Some(stops) = self.0.get_mut(&generation) else { return onward };
        let mut delta = match stops.get_mut(&frame) {
            // A client asks on until it gets nothing, which a busy database would never allow.
            Some(stop) => match stop.sent_at.take().is_some_and(|at| now < at + FOLLOW_UP_TIME) {
                true => return Next::GoTo(generation),
                false => since(Some(stop.revision)),
            },
            None if frame == 1 => since(None),
            None => return onward,
        };
        let Some(&last_page) = delta.pages.last() else { return Next::GoTo(generation) };
        if frame > 2 * delta.page_count + SPARE_FRAMES {
            return onward;
        }
        loop {
            let stop = Stop { revision: delta.revision, sent_at: Some(now) };
            let end = frame + delta.pages.len() as u32;
            if stops.entry(end).or_insert(stop).revision == delta.revision {
                return Next::Send(delta);
            }
            // That count stands for another revision, so a page goes twice.
            delta.pages.push(last_page);
        }
    }
}

/// A generation that no copy of the database has had. The first is random, so that a file of another
/// database is not taken for one of this.
pub async fn claim(router: &Router, db: DbId) -> Result<u32> {
    let sql = "INSERT INTO sync_generations VALUES (?, ?)
               ON CONFLICT DO UPDATE SET last = last + 1 RETURNING last";
    let sql = Sql::new(sql).bind(db).bind(rand::random_range(1..1u32 << 31));
    let written = router.catalog().write([sql]).await;
    let [mut rows] = written.map_err(|error| Code::Unavailable.error(error.message))?;
    Ok(rows[0].get())
}

pub fn check_reachable(from: u32, to: u32) -> Result<u32> {
    let reachable = to.checked_sub(from).is_some_and(|skipped| skipped <= MOST_SKIPPED);
    reachable.then_some(to).ok_or_else(|| {
        Code::Conflict.error(
            "the local file was synced from another database: delete it, with its -info, -wal and \
             -shm files, and sync again",
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[derive(Clone, Copy)]
    struct Client {
        place: (u32, u32),
        holds: Option<Revision>,
    }

    #[test]
    fn no_client_is_taken_for_another_through_lost_replies_lost_copies_and_cloned_files() {
        for seed in 0..200 {
            let (mut random, now, mut claimed) = (StdRng::seed_from_u64(seed), Instant::now(), 1);
            let mut clients = [Client { place: (1, 1), holds: None }; 5];
            let mut copies =
                [0, 1].map(|copy| (Revision { copy, writes: 0 }, Generations::default()));
            let mut deltas = 0;
            for step in 2..2000 {
                let (revision, generations) = &mut copies[usize::from(random.random_bool(0.1))];
                match random.random_range(0..100) {
                    0 => (revision.copy, *generations) = (step, Generations::default()),
                    1..5 => clients[0] = clients[1],
                    5..40 => revision.writes += 1,
                    _ => {}
                }
                let (client, revision) = (&mut clients[random.random_range(0..5)], *revision);
                let since = |from: Option<Revision>| {
                    assert!(from.is_none() || from == client.holds, "seed {seed}");
                    deltas += usize::from(from.is_some());
                    let count = from.map_or(6, |it| (revision.writes - it.writes).min(6) as u32);
                    let (lsn, pages) = (Default::default(), (0..count).collect());
                    Delta { revision, lsn, page_count: 6, pages, own_layout: Default::default() }
                };
                let (generation, frame) = client.place;
                match generations.next(client.place, now, since) {
                    Next::NeedsGeneration => {
                        claimed += 1;
                        generations.add(claimed);
                    }
                    _ if random.random_bool(0.2) => {}
                    Next::GoTo(later) if later > generation => client.place = (generation + 1, 1),
                    Next::GoTo(_) => {}
                    Next::Send(delta) => {
                        client.place = (generation, frame + delta.pages.len() as u32);
                        client.holds = Some(delta.revision);
                    }
                }
            }
            assert!(deltas > 100, "seed {seed} sent {deltas} deltas");
        }
    }
}
