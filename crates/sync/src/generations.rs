//! Tells what a libSQL client's file holds from all that it says: a generation and a frame's number.
//!
//! The client counts the frames that it gets, and can only be sent on to the next generation. So the
//! catalog gives each generation of a database to one copy, and the copy notes which revision each count
//! of frames stands for. The first frames of a generation have every page.
//!
//! A client asks on until it gets nothing, which a busy database would never allow. But a request from where a
//! transaction ended may begin a new sync, so it must get all that is new. A sync is therefore ended by one more
//! frame, which is in no transaction. The client counts that until its sync ends and never stores it, so only the
//! same sync can ask for the frame after it.

use crate::calls::{Delta, Revision};
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};
use tidewater_catalog::{Router, Sql};
use tidewater_model::{Code, DbId, Result};

/// A client that is in none of a copy's kept generations downloads it again. These many are always kept.
const KEPT: usize = 4;
/// Slow downloads look given up, and start generations. So up to this many are kept, with this many stops.
const MOST_KEPT: (usize, usize) = (256, 4096);
/// A client empties its log only between generations. So one ends at twice the file's pages and this.
const SPARE_FRAMES: u32 = 512;
/// A client makes a request for each generation that it skips.
const MOST_SKIPPED: u32 = 100_000;
/// How long a client that could stay in its generation waits for the catalog to give another.
pub const CLAIM_TIME: Duration = Duration::from_secs(3);
const FOLLOW_UP_TIME: Duration = Duration::from_secs(1);
/// A download has this long for each frame as well, before it counts as given up.
const FRAME_TIME: Duration = Duration::from_millis(20);
/// A sync is ended after this many transactions.
const MOST_IN_A_ROW: u32 = 4;
/// A client that is sent to another generation with a frame left open panics. So a frame's number tells that
/// even to a copy that doesn't know the generation: transactions leave clients at odd frames, and open
/// frames at multiples of this.
const OPEN_EVERY: u32 = 4;
/// This many downloads from one frame may be given up before its clients must start anew.
const MOST_GIVEN_UP: usize = 1;

#[derive(Default)]
pub struct Generations {
    all: BTreeMap<u32, HashMap<u32, Stop>>,
    /// The last one ends no sooner than this frame.
    prolonged_to: u32,
}

/// Where a transaction has left clients, by the frame that they will ask for.
struct Stop {
    revision: Revision,
    /// When the first was sent there, until one has asked.
    sent: Option<Instant>,
    /// How many were sent on by an open frame, and have yet to ask for the next.
    ending: u32,
    /// How many transactions its sync had had by then.
    in_a_row: u32,
    /// From which frame and when the first few were sent there, since one last asked.
    unanswered: Vec<(u32, Instant)>,
}

pub enum Next {
    Send(Delta),
    GoTo(u32),
    /// The client must go to a later generation than any that the copy has.
    NeedsGeneration,
}

impl Generations {
    pub fn last(&self) -> Option<u32> {
        self.all.keys().next_back().copied()
    }

    pub fn add(&mut self, generation: u32) {
        self.prolonged_to = 0;
        self.all.insert(generation, HashMap::new());
        let mut stops: usize = self.all.values().map(HashMap::len).sum();
        while self.all.len() > KEPT && (self.all.len() > MOST_KEPT.0 || stops > MOST_KEPT.1) {
            stops -= self.all.pop_first().map_or(0, |it| it.1.len());
        }
    }

    pub fn knows(&self, (generation, frame): (u32, u32)) -> bool {
        self.all.get(&generation).is_some_and(|stops| stops.contains_key(&frame))
    }

    /// For when no new one can be had.
    pub fn prolong(&mut self, frame: u32) {
        self.prolonged_to = frame.saturating_add(SPARE_FRAMES);
    }

    /// `since` gives what a file lacks that is at a revision, or at none.
    pub fn next(
        &mut self,
        (generation, frame): (u32, u32),
        now: Instant,
        since: impl FnOnce(Option<Revision>) -> Delta,
    ) -> Next {
        if frame.is_multiple_of(OPEN_EVERY) {
            return self.after_open_frame((generation, frame), since);
        }
        let onward = self.all.keys().find(|it| **it > generation);
        let onward = onward.map_or(Next::NeedsGeneration, |it| Next::GoTo(*it));
        let Some(stops) = self.all.get_mut(&generation) else { return onward };
        let mut in_a_row = 1;
        let mut delta = match stops.get_mut(&frame) {
            Some(stop) => {
                stop.unanswered.clear();
                if stop.sent.take().is_some_and(|sent| now < sent + FOLLOW_UP_TIME) {
                    in_a_row += stop.in_a_row;
                }
                since(Some(stop.revision))
            }
            None if frame == 1 => since(None),
            None => return onward,
        };
        let Some(&last_page) = delta.pages.last() else { return Next::GoTo(generation) };
        // A client that is killed as it takes frames may keep them uncounted, and then refuses others in
        // their place. That leaves a second transaction with no follow-up. A new generation empties its log.
        let given_up = stops.iter().flat_map(|(end, stop)| {
            let is_overdue =
                move |at: Instant| now > at + FOLLOW_UP_TIME + FRAME_TIME * (end - frame);
            stop.unanswered.iter().filter(move |it| it.0 == frame && is_overdue(it.1))
        });
        let has_ended =
            frame > 2 * delta.page_count + SPARE_FRAMES || given_up.count() > MOST_GIVEN_UP;
        if has_ended && frame > self.prolonged_to {
            return onward;
        }
        let ends_sync = in_a_row >= MOST_IN_A_ROW;
        loop {
            let end = frame + delta.pages.len() as u32;
            let fits = (end + 1).is_multiple_of(if ends_sync { OPEN_EVERY } else { 2 });
            if fits && stops.get(&end).is_none_or(|it| it.revision == delta.revision) {
                let stop = stops.entry(end).or_insert(Stop {
                    revision: delta.revision,
                    sent: (!ends_sync).then_some(now),
                    ending: 0,
                    in_a_row,
                    unanswered: Vec::new(),
                });
                if stop.unanswered.iter().filter(|it| it.0 == frame).count() <= MOST_GIVEN_UP {
                    stop.unanswered.push((frame, now));
                }
                stop.ending += u32::from(ends_sync);
                delta.pages.extend(ends_sync.then_some(last_page));
                return Next::Send(Delta { ends_open: ends_sync, ..delta });
            }
            // That count doesn't fit, or stands for another revision, so a page goes twice.
            delta.pages.push(last_page);
        }
    }

    fn after_open_frame(
        &mut self,
        (generation, frame): (u32, u32),
        since: impl FnOnce(Option<Revision>) -> Delta,
    ) -> Next {
        let stop = self.all.get_mut(&generation).and_then(|it| it.get_mut(&frame.wrapping_sub(1)));
        if let Some(stop) = stop.filter(|it| it.ending > 0) {
            stop.ending -= 1;
            stop.unanswered.clear();
            return Next::GoTo(generation);
        }
        // Its copy is gone, or it has stored this place, as under 0.4.1. Every page is right for either, and
        // leaves it where no copy has a stop, so that it goes on to a new generation.
        let mut delta = since(None);
        while delta.pages.len() as u32 % OPEN_EVERY != 2 {
            delta.pages.push(0);
        }
        Next::Send(delta)
    }
}

/// A generation that no copy of the database has had. The first is random, so that a file of another
/// database is not taken for one of this.
///
/// A catalog that was put back has forgotten some. A reseed skips far past those, and in case none has
/// run, a copy that `is_new` skips a few at random. None is used up for a client that could not reach
/// it `from` its own.
pub async fn claim(router: &Router, db: DbId, is_new: bool, from: Option<u32>) -> Result<u32> {
    let sql = "INSERT INTO sync_generations VALUES (?1, ?2) ON CONFLICT DO UPDATE
               SET last = last + iif(?4 NOT BETWEEN last - ?5 - 1 AND last, 0, ?3) RETURNING last";
    // A file that has never synced asks for the first generation, and must be out of reach.
    let first = rand::random_range(2 * MOST_SKIPPED..1 << 31);
    let step = if is_new { rand::random_range(1..=32) } else { 1 };
    let sql = Sql::new(sql).bind(db).bind(first).bind(step).bind(from).bind(MOST_SKIPPED);
    let written = router.catalog().write([sql]).await;
    let [mut rows] = written.map_err(|error| Code::Unavailable.error(error.message))?;
    Ok(rows[0].get())
}

/// For a catalog that has been put back, and would give out its last generations again.
pub async fn skip_lost_generations(router: &Router) -> Result<()> {
    let sql = Sql::new("UPDATE sync_generations SET last = last + ?");
    router.catalog().write([sql.bind(rand::random_range(1000..2000))]).await.map(drop)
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
        /// Whether its sync has left a frame open.
        is_open: bool,
    }

    #[test]
    fn slow_downloads_that_overlap_each_end_in_their_own_generation() {
        let (mut generations, start) = (Generations::default(), Instant::now());
        let revision = Revision { copy: 1, writes: 0 };
        let since = |from: Option<Revision>| {
            let pages = (0..if from.is_some() { 0 } else { 6 }).collect();
            Delta { revision, lsn: Default::default(), page_count: 6, pages, ends_open: false }
        };
        generations.add(1);
        let begun = Vec::from_iter((0..40).map(|client| {
            loop {
                let (last, now) = (generations.last().unwrap(), start + CLAIM_TIME * client);
                match generations.next((last, 1), now, since) {
                    Next::Send(_) => break last,
                    _ => generations.add(last + 1),
                }
            }
        }));
        assert!(begun[39] as usize > KEPT);
        assert!(begun.into_iter().all(|generation| generations.knows((generation, 7))));
    }

    #[test]
    fn no_client_is_taken_for_another_through_lost_replies_lost_copies_and_cloned_files() {
        for seed in 0..200 {
            let (mut random, now, mut claimed) = (StdRng::seed_from_u64(seed), Instant::now(), 1);
            let mut clients = [Client { place: (1, 1), holds: None, is_open: false }; 5];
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
                    Delta { revision, lsn, page_count: 6, pages, ends_open: false }
                };
                let was_open = std::mem::take(&mut client.is_open);
                let (generation, frame) = (client.place.0, client.place.1 + u32::from(was_open));
                match generations.next((generation, frame), now, since) {
                    Next::NeedsGeneration => {
                        assert!(!was_open, "seed {seed}");
                        claimed += 1;
                        generations.add(claimed);
                    }
                    _ if random.random_bool(0.2) => {}
                    Next::GoTo(later) if later > generation => {
                        assert!(!was_open, "seed {seed}");
                        client.place = (generation + 1, 1);
                    }
                    // Only the sync that has just had a transaction may be ended short of the newest.
                    Next::GoTo(_) => {
                        assert!(was_open || client.holds == Some(revision), "seed {seed}")
                    }
                    Next::Send(delta) => {
                        let stored = delta.pages.len() as u32 - u32::from(delta.ends_open);
                        client.place = (generation, frame + stored);
                        (client.holds, client.is_open) = (Some(delta.revision), delta.ends_open);
                    }
                }
            }
            assert!(deltas > 100, "seed {seed} sent {deltas} deltas");
        }
    }
}
