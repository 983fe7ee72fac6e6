//! `POST /v1/lake/write-off` with `{"recover_to"?: [REGION], "yes"?, "only"?, "switched_off"?}`, which needs an
//! admin's token.
//!
//! Gives up on every group of which a majority has been declared dead, so that history can be
//! complete again. Their databases are rebuilt from the lake in the given regions, or else deleted,
//! and their past stays. One that was on its way to them, and whose source still has all that the
//! lake does, is served there again. A call that breaks off is just made again, and one that finds
//! no such group repeats the last reply. `GET` says how far the latest has come.
//!
//! A group that is only cut off serves until its lease ends. So the groups are fenced first, and nothing
//! else is done until then, unless the operator says that their machines are off.

use crate::History;
use crate::interruptions::between_steps;
use crate::recover::{Recovery, Unrecovered};
use crate::reseed::afresh::first_record;
use crate::reseed::skip::{note_last_lsns, skip_after_seals, skip_lost_records};
use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_control::{Body, Fate, Listing, several_at_once};
use tidewater_lake::Database;
use tidewater_model::home::{DatabaseInfo, GroupRoute, Verdict};
use tidewater_model::lease::{in_words, wait_after_fence};
use tidewater_model::record::Event;
use tidewater_model::shipping::GroupNews;
use tidewater_model::{Code, DbId, Error, GroupId, Result, Timestamp};
use tidewater_net::{boot_clock, sleep_until_boot_clock};

const PAGE: usize = 1000;
/// The first record of each has all the rows that its app starts with.
const STARTED_TOGETHER: usize = 128;
/// A call doesn't wait for longer leases, as it would go on to its end long after its caller had gone.
const LONGEST_WAIT: Duration = Duration::from_secs(45);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    #[serde(default)]
    recover_to: Vec<String>,
    /// Consent to delete the databases, if there is nowhere to recover them to or they can't be rebuilt.
    #[serde(default)]
    yes: bool,
    /// Limits `yes` to these groups, since more may be lost while a caller waits for leases.
    only: Option<Vec<GroupId>>,
    #[serde(default)]
    switched_off: bool,
}

pub(super) async fn get(State(history): State<History>) -> Result<Json<Value>> {
    let control = &history.0.control;
    let (at, groups) = control.last_write_off().await?.unwrap_or_default();
    let (done, left) = control.write_off_progress(at).await?;
    let wait_seconds = control.wait_for_leases().await?.as_millis().div_ceil(1000) as u64;
    Ok(Json(json!({"groups": groups, "done": done, "left": left, "wait_seconds": wait_seconds})))
}

pub(super) async fn post(
    State(history): State<History>,
    Body(Options { recover_to, yes, only, switched_off }): Body<Options>,
) -> Result<Json<Value>> {
    let control = &history.0.control;
    control.check_open(&recover_to).await?;
    let given_up = history.0.lake.head().await?.being_written_off().collect();
    let is_agreed = |lost: &[GroupId]| {
        yes && only.as_ref().is_none_or(|only| lost.iter().all(|it| only.contains(it)))
    };
    let lost = control.close_lost_groups(&recover_to, is_agreed, &given_up).await?;
    if !lost.is_empty() {
        let unfinished = |error: Error| match error.code {
            Code::OutcomeUnknown => error,
            _ => Code::OutcomeUnknown.error(format!(
                "the write-off has begun, and must be run again to its end: {}",
                error.message
            )),
        };
        write_off(
            WriteOff {
                history: &history,
                lost: &lost,
                recover_to: &recover_to,
                may_delete: is_agreed(&lost),
            },
            switched_off,
        )
        .await
        .map_err(unfinished)?;
    }
    let (at, groups) =
        control.last_write_off().await?.unwrap_or((history.0.lake.now(), Vec::new()));
    let losses = control.losses(at).await?;
    let of = |fates: &'static [Fate]| losses.iter().filter(move |it| fates.contains(&it.fate));
    if lost.is_empty()
        && !recover_to.is_empty()
        && of(&[Fate::Recovered]).next().is_none()
        && of(&[Fate::Ended]).next().is_some()
    {
        return Err(Code::Conflict.error(format!(
            "the last write-off deleted its databases, which is final: make each again with \
             `tidewater db create NAME --region REGION --from NAME@{at}`"
        )));
    }
    let names = |fates| of(fates).map(|it| &it.name).collect::<Vec<_>>();
    let described = of(&[Fate::Ended, Fate::Recovered, Fate::Resumed]).map(|it| {
        let lost_after = (it.lost_after > Timestamp(0)).then(|| it.lost_after.to_string());
        json!({"name": it.name, "region": it.region, "lost_after": lost_after})
    });
    Ok(Json(json!({
        "groups": groups,
        "at": at.to_string(),
        "databases": names(&[Fate::Ended, Fate::Recovered]),
        "recovered": names(&[Fate::Recovered]),
        "resumed": names(&[Fate::Resumed]),
        "losses": described.collect::<Vec<_>>(),
    })))
}

async fn write_off(write_off: WriteOff<'_>, is_switched_off: bool) -> Result<()> {
    let WriteOff { history, lost, .. } = write_off;
    let control = &history.0.control;
    between_steps()?;
    let mut off = added_last(history, lost).await?;
    off.retain(|_| is_switched_off);
    let running = control.take_word_on_machines(lost, &off).await?;
    // The catalog hears first, as it is what shows that a write-off is unfinished.
    control.fence_lost(lost).await?;
    between_steps()?;
    history.0.lake.tell(lost, GroupNews::WriteOff).await?;
    between_steps()?;
    outwait_leases(history, &running, is_switched_off).await?;
    // The write-off's time must be after every record that the lake has of them.
    control.fence_lost(lost).await?;
    between_steps()?;
    write_off.run().await
}

/// Those of the last call that added any to this write-off. An operator's word covers no others.
async fn added_last(history: &History, lost: &[GroupId]) -> Result<Vec<GroupId>> {
    let begun = history.0.control.unfinished_write_off().await?;
    let adds = lost.iter().any(|group| !begun.contains(group));
    let earlier = history.0.lake.note_lost_earlier(if adds { &begun } else { &[] }).await?;
    Ok(lost.iter().copied().filter(|group| !earlier.contains(group)).collect())
}

/// The groups must have been fenced, in the catalog and in the lake.
async fn outwait_leases(history: &History, lost: &[GroupId], are_others_off: bool) -> Result<()> {
    let (control, lake) = (&history.0.control, &history.0.lake);
    if lost.is_empty() {
        return Ok(());
    }
    let mut wait = Duration::ZERO;
    for (edge, note) in control.lease_holders(lost).await? {
        let silent_for = note.silent_for.min(lake.silent_for(edge).await);
        let length = note.length.max(lake.lease_length(edge).await?);
        wait = wait.max(wait_after_fence(length, silent_for.unwrap_or_default()));
    }
    control.note_end_of_leases(lost, wait).await?;
    let left = control.wait_for_leases().await?;
    if left > LONGEST_WAIT {
        let advice = match are_others_off {
            true => "as --switched-off covers only the groups that were added last",
            false => {
                "or at once with --switched-off (`\"switched_off\": true`) if all their machines are off"
            }
        };
        return Err(Code::Unavailable.error(format!(
            "the lost groups are fenced, but if they are only cut off they serve for {} more, \
             until their leases end. Repeat it then, {advice}",
            in_words(left)
        )));
    }
    sleep_until_boot_clock(boot_clock() + left).await;
    Ok(())
}

struct WriteOff<'a> {
    history: &'a History,
    lost: &'a [GroupId],
    recover_to: &'a [String],
    may_delete: bool,
}

/// A database as the catalog and the lake have it, and the time after which writes may be lost.
struct Candidate {
    listing: Listing,
    database: Option<Database>,
    /// It did not get away.
    is_lost: bool,
    lost_after: Timestamp,
    /// The live group that had sealed it, if a reseed has since left it to this write-off.
    source: Option<GroupId>,
}

impl Candidate {
    /// Whether users have had it whole, and the lake has only a part of the import or fork that made it.
    fn is_partial(&self) -> bool {
        let is_part = |it: &Database| !it.is_deleted() && it.first_lsn.is_none();
        self.is_lost && self.listing.is_wanted() && self.database.as_ref().is_some_and(is_part)
    }
}

impl WriteOff<'_> {
    async fn run(&self) -> Result<()> {
        let (control, lake, lost) = (&self.history.0.control, &self.history.0.lake, self.lost);
        lake.settle_without(lost).await?;
        let stranded = control.stranded(lost).await?.into_iter();
        several_at_once(stranded.map(|(source, sealed)| self.unseal(source, sealed)).collect())
            .await?;
        between_steps()?;
        let mut unrecovered = Unrecovered::default();
        for page in self.candidates().await?.chunks(PAGE) {
            let is_recovered = |it: &&Candidate| {
                let is_whole = |it: &Database| !it.is_deleted() && it.first_lsn.is_some();
                (!self.recover_to.is_empty() || it.source.is_some())
                    && it.is_lost
                    && it.listing.is_wanted()
                    && it.database.as_ref().is_none_or(is_whole)
            };
            let (recovered, mut others): (Vec<_>, Vec<_>) = page.iter().partition(is_recovered);
            for it in others.extract_if(.., |it| it.is_partial() && !self.may_delete) {
                let cause = "only a part of it had reached the lake, so it must be deleted, and then \
                             forked or imported again";
                unrecovered.add_one(it.listing.db, &it.listing.name, Code::NotFound.error(cause));
            }
            unrecovered.append(self.recover(&recovered).await?);
            self.end(&others).await?;
        }
        unrecovered.check(
            "Remove the cause and run this again, or delete just these by running it with --yes \
             and no --recover-to",
        )?;
        // Until the lake has an adoption, only the lost group's silence holds that database's reads.
        lake.settle_without(lost).await?;
        between_steps()?;
        lake.tell(lost, GroupNews::Retire).await?;
        between_steps()?;
        control.retire_lost(lost).await
    }

    async fn unseal(&self, source: GroupRoute, sealed: Vec<DatabaseInfo>) -> Result<()> {
        self.history.0.control.unseal(source.group, sealed, |it| self.give_back(&source, it)).await
    }

    /// The target may have taken writes from the seal on, without the source or the lake hearing of it.
    async fn give_back(
        &self,
        source: &GroupRoute,
        sealed: Vec<DatabaseInfo>,
    ) -> Result<Vec<Verdict>> {
        let (control, lake) = (&self.history.0.control, &self.history.0.lake);
        let sealed_at: BTreeMap<_, _> = sealed.iter().map(|it| (it.db, it.written_at)).collect();
        skip_after_seals(lake, source.group, &sealed).await?;
        let verdicts = lake.give_back(source, sealed).await?;
        let back = verdicts.iter().filter(|it| it.given_back.is_some());
        let losses: Vec<_> = back.map(|it| (it.db, sealed_at[&it.db])).collect();
        control.note_losses(self.lost[0], Fate::Resumed, &losses).await?;
        Ok(verdicts)
    }

    async fn candidates(&self) -> Result<Vec<Candidate>> {
        let (control, lake) = (&self.history.0.control, &self.history.0.lake);
        let listings = control.maybe_lost(self.lost).await?;
        let is_listed = |it: &Database| listings.binary_search_by_key(&it.db, |it| it.db).is_ok();
        let mut databases = lake.databases(is_listed).await?;
        let complete: BTreeMap<_, _> = lake.head().await?.completeness().collect();
        let candidate = |listing: Listing| {
            let database = databases.remove(&listing.db);
            // A group vouches only for the time in which the database was its own.
            let held = |it: &Database| {
                let has_left = matches!(it.last.event, Event::Seal { .. });
                let vouched = complete.get(&it.group).filter(|_| self.lost.contains(&it.group));
                vouched.filter(|_| !has_left).map_or(it.last.time, |to| it.last.time.max(*to))
            };
            // A store that was put back may lack the move that brought it to a lost group.
            let has_moved_in = |it: &Database| {
                self.lost.contains(&listing.home) && it.position().epoch < listing.epoch
            };
            let left_by_a_reseed = database.as_ref().and_then(|it| {
                let Event::Reseed(reseed) = &it.last.event else { return None };
                let is_live = complete.contains_key(&it.group) && !self.lost.contains(&it.group);
                (is_live && has_moved_in(it) && it.position().epoch.next() == listing.epoch)
                    .then_some((it.group, reseed.lost_after))
            });
            let whole = database.as_ref().filter(|it| it.first_lsn.is_some());
            let (source, sealed_after) = left_by_a_reseed.unzip();
            Candidate {
                is_lost: database.as_ref().is_none_or(|it| it.is_in(self.lost) || has_moved_in(it)),
                listing,
                lost_after: sealed_after.or(whole.map(held)).unwrap_or_default(),
                database,
                source,
            }
        };
        Ok(listings.into_iter().map(candidate).collect())
    }

    /// Gives each its source again, or else a group that the region which it was lost in allows.
    async fn deal(&self, candidates: &[&Candidate]) -> Result<BTreeMap<DbId, GroupId>> {
        let (control, mut by_region) = (&self.history.0.control, BTreeMap::<_, Vec<_>>::new());
        let (mut targets, mut resumed) = (BTreeMap::new(), Vec::new());
        for Candidate { listing, database, lost_after, source, .. } in candidates {
            if let Some(source) = source {
                targets.insert(listing.db, *source);
                resumed.push((listing.db, *lost_after));
                continue;
            }
            // Either of the two may have missed its last move.
            let is_later = |it: &&Database| {
                !self.lost.contains(&listing.home) || it.position().epoch > listing.epoch
            };
            let held = database.as_ref().filter(is_later).filter(|it| !it.region.is_empty());
            let region = held.map(|it| it.region.clone()).or(control.region_of(listing.home));
            by_region
                .entry(region.unwrap_or_default())
                .or_default()
                .push((listing.db, *lost_after));
        }
        control.note_losses(self.lost[0], Fate::Resumed, &resumed).await?;
        for (region, losses) in by_region {
            targets.extend(
                control.deal_losses(self.lost[0], &losses, &region, self.recover_to).await?,
            );
        }
        Ok(targets)
    }

    /// One that never reached the lake starts again, empty.
    async fn recover(&self, candidates: &[&Candidate]) -> Result<Unrecovered> {
        if candidates.is_empty() {
            return Ok(Unrecovered::default());
        }
        let control = &self.history.0.control;
        let targets = self.deal(candidates).await?;
        between_steps()?;
        let (mut recoveries, mut resumed, mut homes) = (Vec::new(), Vec::new(), Vec::new());
        let mut unrecovered = Unrecovered::default();
        let mut started = self.start_again(candidates, &mut unrecovered).await?;
        between_steps()?;
        for Candidate { listing, database, source, .. } in candidates {
            let Some(database) = database.clone().or(started.remove(&listing.db)) else { continue };
            let target = targets[&listing.db];
            let epoch = database.position().epoch.max(listing.epoch).outranking();
            let tokens_revoked_before = listing.tokens_revoked_before;
            homes.push((listing.db, target, epoch));
            let list = if source.is_some() { &mut resumed } else { &mut recoveries };
            list.push(Recovery { database, target, epoch, tokens_revoked_before });
        }
        // A repeat must find each in a lost group, even if the lake never saw it arrive there.
        let home =
            |it: &Database| *self.lost.iter().find(|id| **id == it.group).unwrap_or(&self.lost[0]);
        skip_lost_records(&self.history.0.lake, &mut recoveries, true, home).await?;
        between_steps()?;
        // The reseed's record has skipped for these, and a repeat knows them by it.
        recoveries.append(&mut resumed);
        unrecovered.append(self.history.recover(recoveries).await?);
        between_steps()?;
        homes.retain(|home| !unrecovered.has(home.0));
        control.forget_lost(self.lost, &[], &homes).await.map(|()| unrecovered)
    }

    /// Makes afresh in the lake those that it lacks. Each is then in the result, or `unrecovered`.
    async fn start_again(
        &self,
        candidates: &[&Candidate],
        unrecovered: &mut Unrecovered,
    ) -> Result<BTreeMap<DbId, Database>> {
        let (lake, mut ids) = (&self.history.0.lake, Vec::new());
        let make = |candidate: &&Candidate| {
            let listing = candidate.listing.clone();
            let lost = *self.lost.iter().find(|id| **id == listing.home).unwrap_or(&self.lost[0]);
            self.history.on_thread(move |shared| first_record(shared, &listing, lost))
        };
        let lacking = Vec::from_iter(candidates.iter().copied().filter(|it| it.database.is_none()));
        for batch in lacking.chunks(STARTED_TOGETHER) {
            let (made, mut records) = (join_all(batch.iter().map(make)).await, Vec::new());
            for (Candidate { listing, .. }, record) in batch.iter().zip(made) {
                match record {
                    Ok(record) => records.push(record),
                    Err(error) => unrecovered.add_one(listing.db, &listing.name, error),
                }
            }
            lake.add_records(&records).await?;
            ids.extend(records.iter().map(|record| record.db));
        }
        let started = lake.newest_of(&ids).await?;
        match started.len() == ids.len() {
            true => Ok(started),
            false => Err(Code::Unavailable.error("the lake has lost a database again: try again")),
        }
    }

    /// Those that got away are only pointed at.
    async fn end(&self, candidates: &[&Candidate]) -> Result<()> {
        let (control, lake) = (&self.history.0.control, &self.history.0.lake);
        let alive = |is_lost| {
            let these = candidates.iter().filter(move |it| it.is_lost == is_lost);
            these.filter_map(|it| it.database.as_ref()).filter(|it| !it.is_deleted())
        };
        let doomed: BTreeMap<_, _> = alive(true).map(|it| (it.db, it.position())).collect();
        let homes: Vec<_> = alive(false).map(|it| (it.db, it.group, it.position().epoch)).collect();
        let ended = candidates.iter().filter(|it| homes.iter().all(|home| home.0 != it.listing.db));
        let named = ended.clone().filter(|it| it.listing.is_wanted());
        let losses: Vec<_> = named.map(|it| (it.listing.db, it.lost_after)).collect();
        control.note_losses(self.lost[0], Fate::Ended, &losses).await?;
        note_last_lsns(control, alive(true), lake.now()).await?;
        between_steps()?;
        let has_ended = |it: &Database| it.is_in(self.lost) || it.position() == doomed[&it.db];
        lake.end(&doomed.keys().copied().collect::<Vec<DbId>>(), has_ended).await?;
        between_steps()?;
        control
            .forget_lost(self.lost, &ended.map(|it| it.listing.db).collect::<Vec<_>>(), &homes)
            .await
    }
}
