//! The target's leader: logs each parcel that it is offered, and answers once that is applied.

use super::overlap::Overlap;
use super::{Answer, Head, Offer, Outcome, Parcel, Part};
use crate::entry::{Item, Packed};
use crate::env::Env;
use crate::home::{Home, Waiter};
use crate::peer::{Body, PeerMessage};
use std::time::Duration;
use tidewater_model::home::Refusal;
use tidewater_model::{GroupId, NodeId, Version};
use tidewater_replication::Disk;

/// How many parcels may wait to be logged.
const WAITING_PARCELS: usize = 64;
/// Pages whose source has said nothing for this long are dropped. It can always start again.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// A source whose time is further ahead than this has had wrong clocks, or else this group has.
const MOST_AHEAD: Duration = Duration::from_secs(10);

fn answer(env: &mut Env, to: NodeId, source: GroupId, offer: u64, answer: Answer) {
    env.send(to, PeerMessage::new(source, Body::Answer { offer, answer }));
}

/// Tells the sender of an offer who to ask instead of this node.
pub fn redirect(env: &mut Env, group: GroupId, from: NodeId, body: Body) {
    if let (Body::Offer(offer), Refusal::NotLeader { leader, members }) =
        (body, env.not_leader(group))
    {
        let source = offer.parcel.source.group;
        answer(env, from, source, offer.number, Answer::NotLeader { leader, members });
    }
}

impl Home<'_> {
    pub fn take_offer(&mut self, from: NodeId, offer: Offer) {
        let Offer { number, ref needs, ref versions, urgent, ref parcel, .. } = offer;
        let source = parcel.source.group;
        if let Some(declined) = self.decline_if_ahead(&offer) {
            let outcomes = parcel.parts.iter().map(|_| Outcome::Declined(declined.clone()));
            return answer(self.env, from, source, number, Answer::Outcomes(outcomes.collect()));
        }
        // A gap shows up below, as a need.
        let _ = self.publish(versions);
        let apps = &self.leader.apps;
        let changed_at = |app| offer.rollouts.get(app).copied().unwrap_or_default();
        let lags =
            needs.iter().filter(|(app, need)| apps.revision(*app) < (*need, changed_at(app)));
        // A rollout comes with its version.
        let whole_to = |app, needed: Version| apps.newest(app).min(Version(needed.0 - 1));
        let lags = Vec::from_iter(lags.map(|&(app, needed)| (app, whole_to(app, needed))));
        if !lags.is_empty() {
            return answer(self.env, from, source, number, Answer::NeedsVersions(lags));
        }
        let waiting = self.leader.staging.bytes() / self.env.config.parcel_bytes;
        let behind =
            self.env.applied_bytes.total() > 2 * self.env.config.checkpoint_bytes.max(64 << 20);
        if self.stopped().is_some() || !urgent && (waiting >= WAITING_PARCELS || behind) {
            return answer(self.env, from, source, number, Answer::Busy);
        }
        let (overlap, folder) = (Overlap::find(self.replica, parcel), &self.replica.pages.folder);
        if !overlap.needs_reading() {
            return self.log_offer(from, offer, &overlap);
        }
        let folder = folder.clone();
        let read = move |disk: &dyn Disk| overlap.read(disk, &folder);
        self.spawn(None, read, move |home, overlap| match home.stopped() {
            Some(_) => answer(home.env, from, source, number, Answer::Busy),
            None => home.log_offer(from, offer, &overlap),
        });
    }

    /// Taking a parcel's time would misdate the writes of every database here, until that time came.
    /// But a sealed database is served nowhere until its parcel is logged.
    fn decline_if_ahead(&self, offer: &Offer) -> Option<String> {
        let now = self.leader.log.trusted_time(self.env).max(self.replica.state.time);
        let ahead = offer.time.since(now);
        let is_sealed = offer.parcel.parts.iter().any(|part| part.head.sealed);
        (ahead > MOST_AHEAD && !is_sealed).then(|| {
            format!(
                "the commit times of its home are {} s ahead of the target's clock: check the \
                 clocks of both, and move it once that time has passed",
                ahead.as_secs()
            )
        })
    }

    fn log_offer(&mut self, from: NodeId, offer: Offer, overlap: &Overlap) {
        let Offer { number, time, urgent, mut parcel, .. } = offer;
        let source = parcel.source.group;
        overlap.leave_out_of(&mut parcel);
        let pages: u64 = parcel.parts.iter().map(|part| u64::from(self.pages_added_by(part))).sum();
        let fits = pages * (tidewater_engine::PAGE_BYTES as u64) < self.env.room.left_on_disk();
        let weight = parcel.parts.iter().map(Part::weight).sum();
        let room = fits && self.env.room.claim_for_move(self.replica.id, weight);
        let (mut item, weight) =
            if room { (Vec::new(), weight) } else { self.without_room(&parcel) };
        self.leader.moves.arriving_weight += weight;
        self.env.room.buffered.add(weight);
        let heads: Vec<_> = parcel.parts.iter().map(|part| part.head).collect();
        self.leader.log.advance_clock(time);
        Item::Parcel { parcel: parcel.map(Packed::Owned), room }.encode(&mut item);
        let commit = move |home: &mut Home<'_>, ready| {
            let ticket = home.log_ready(ready);
            let reply = move |home: &mut Home<'_>, ()| {
                home.leader.moves.arriving_weight -= weight;
                let outcomes =
                    heads.into_iter().map(|head| home.replica.outcome(head, room)).collect();
                answer(home.env, from, source, number, Answer::Outcomes(outcomes));
                home.leader.sweep.restart();
            };
            home.after(ticket, Waiter::Then(Box::new(reply)));
        };
        match urgent {
            true => self.stage(item, None, commit),
            false => self.stage_last(item, commit),
        }
    }

    /// A database's first part has found room for all the pages that it had then.
    fn pages_added_by(&self, Part { head, count, .. }: &Part) -> u32 {
        let arriving =
            self.replica.state.arriving.get(&head.db).filter(|it| it.epoch == head.epoch);
        count.saturating_sub(arriving.map_or(0, |it| it.stored.extent.pages))
    }

    /// The items that go before a parcel for which there is no room, and what it then adds to the
    /// buffer. A sealed database's last few records are taken all the same. If it brings a parcel's
    /// worth, what has arrived of it is dropped first, so that it is refused and its source resumes.
    fn without_room(&self, parcel: &Parcel) -> (Vec<u8>, u64) {
        let (mut items, mut weight) = (Vec::new(), 0);
        for part in parcel.parts.iter().filter(|part| part.head.sealed) {
            let Head { db, epoch, .. } = part.head;
            match self.replica.state.arriving.get(&db).filter(|it| it.epoch == epoch) {
                Some(it) if part.weight() >= self.env.config.parcel_bytes as u64 => {
                    Item::Discard { db, born: it.stored.born }.encode(&mut items);
                }
                Some(_) => weight += part.weight(),
                None => {}
            }
        }
        (items, weight)
    }

    pub(super) fn discard_abandoned(&mut self) {
        let state = &self.replica.state;
        let quiet = |(_, it): &(_, &crate::state::Arriving)| {
            state.retired || state.time.since(it.last_heard) > ABANDONED_AFTER
        };
        let abandoned = state.arriving.iter().filter(quiet);
        let items: Vec<_> =
            abandoned.map(|(db, it)| Item::Discard { db: *db, born: it.stored.born }).collect();
        for item in items {
            self.log(&item);
        }
    }
}
