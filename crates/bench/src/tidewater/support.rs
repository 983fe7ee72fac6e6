//! Support's reads of the past, beside the app's traffic.

use super::{Edges, Tidewater};
use crate::app::statements::Shape;
use crate::app::{self, FIRST_VERSION};
use crate::fleet::{Fleet, Request, Span};
use crate::hrana;
use crate::rows::Kind;
use crate::traffic::{PastReads, Stop, on_threads};
use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};
use tidewater_model::Timestamp;

const EVERY: Duration = Duration::from_secs(1);
/// A question is asked once this many later ones have been noted.
const BACKLOG: usize = 4;

/// How far another machine's clock may be from the cluster's time.
const CLOCK_SLACK: Duration = Duration::from_millis(100);

/// A row at a moment, and the revisions that it can have had then.
struct Question {
    request: Request,
    moment: Timestamp,
    possible: RangeInclusive<u32>,
}

impl Tidewater {
    /// Reads one row a second, as it was a few seconds before, in a workspace picked by its traffic.
    pub(super) fn support(&self, fleet: &Fleet, stop: &Stop) -> Result<PastReads> {
        let ask = async |_| {
            let (edges, mut random) = (self.edges(1, 1).await, SmallRng::from_os_rng());
            let (mut questions, mut reads) = (VecDeque::new(), PastReads::default());
            let slack = if self.machines().is_ok() { Duration::ZERO } else { CLOCK_SLACK };
            while !stop.comes_within(EVERY - 2 * slack) {
                questions.push_back(Question::about_now(fleet, &mut random, slack));
                if questions.len() > BACKLOG {
                    let (question, start) = (questions.pop_front().expect("some"), Instant::now());
                    reads.wrong += u64::from(!question.is_answered_rightly(fleet, &edges).await?);
                    reads.times.push(start.elapsed());
                }
            }
            Ok(reads)
        };
        on_threads(1, ask)?.pop().context("one thread")
    }
}

impl Question {
    fn about_now(fleet: &Fleet, random: &mut SmallRng, slack: Duration) -> Self {
        let (db, table) = fleet.pick_table(random);
        let place = fleet.pick_row(random, db, table);
        let before = fleet.read(Kind::Get, place, Span::Row);
        std::thread::sleep(slack);
        let moment = Timestamp::now();
        std::thread::sleep(slack);
        let possible = before.revisions[0]..=fleet.highest_revision(place);
        let request = app::sent_as(fleet, Shape::Plain(Kind::Get), FIRST_VERSION, before);
        Self { request, moment, possible }
    }

    async fn is_answered_rightly(&self, fleet: &Fleet, edges: &Edges) -> Result<bool> {
        let Request { place, columns, statement, .. } = self.request;
        let sql = &*edges.layout.statements[statement];
        let body = hrana::encode([(sql, fleet.parameters(&self.request))]);
        let view = format!("at/{}/", self.moment);
        let shown = edges.insist_on(place.db, &view, &body, |answers| {
            fleet.revision_shown(place, answers[0].rows.first().map(Vec::as_slice), columns)
        });
        Ok(shown.await?.is_some_and(|revision| self.possible.contains(&revision)))
    }
}
