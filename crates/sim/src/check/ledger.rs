//! Each database's log as the lake has committed it.

use crate::coverage::reached;
use std::collections::BTreeMap;
use tidewater_lake::Cut;
use tidewater_lake::protocol::{Claim, State};
use tidewater_model::lineage::Link;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{AppId, DbId, Epoch, GroupId, Lsn, SnapshotId, Timestamp, Version};

#[derive(Clone, Default)]
pub struct Ledger {
    pub logs: BTreeMap<DbId, Log>,
    newest: State,
    /// Every record that any edge has called committed by shipping it.
    shipped: BTreeMap<(DbId, Lsn), Record>,
    has_rivals: bool,
}

#[derive(Clone, Default)]
pub struct Log {
    pub records: Vec<Record>,
    /// Every group that it has lived in, in order.
    pub homes: Vec<GroupId>,
}

impl Log {
    pub fn watermark(&self) -> Lsn {
        self.records.last().map_or(Lsn(0), |last| last.lsn)
    }

    pub fn record(&self, lsn: Lsn) -> Option<&Record> {
        Some(&self.records[self.records.binary_search_by_key(&lsn, |it| it.lsn).ok()?])
    }

    fn push(&mut self, record: &Record) {
        let Record { db, lsn, epoch, .. } = *record;
        assert!(lsn > self.watermark(), "P2: the lake took record {lsn} of database {db} twice");
        let previous = record.previous();
        assert!(previous == self.watermark(), "P4: database {db} has a gap before record {lsn}");
        crate::floors::check(record, previous);
        let last = self.records.last();
        let expected_epoch = match (last.map(|last| (&last.event, last.epoch)), &record.event) {
            (None, Event::Create { .. }) => Some(Epoch(1)),
            // A target's refusal uses up an epoch.
            (Some((Event::Seal { .. }, sealed)), Event::Adopt { .. }) => {
                Some(epoch.max(sealed.next()))
            }
            (None | Some((Event::Seal { .. } | Event::Delete, _)), _) => None,
            (_, Event::Create { .. } | Event::Adopt { .. }) => None,
            (Some((_, same)), _) => Some(same),
        };
        assert!(
            expected_epoch == Some(epoch),
            "P3: record {lsn} of database {db} is {:?} in epoch {epoch}, after {:?}",
            record.event,
            last.map(|last| (&last.event, last.epoch)),
        );
        assert!(
            last.is_none_or(|last| last.time <= record.time && last.version <= record.version),
            "P5: the commit time or version of database {db} falls at record {lsn}"
        );
        if let Event::Create { group, .. } | Event::Adopt { group, .. } = record.event {
            self.note_home(group);
        }
        self.records.push(record.clone());
    }

    fn note_home(&mut self, group: GroupId) {
        match self.homes[..] {
            [] => {}
            [.., same] if same == group => reached("move: refused after the seal, and resumed"),
            [.., earlier, _] if earlier == group => reached("move: A to B to A"),
            [.., _, _] => reached("move: A to B to C"),
            _ => reached("move: A to B"),
        }
        self.homes.push(group);
    }
}

impl Ledger {
    pub fn watermark(&self, db: DbId) -> Lsn {
        self.logs.get(&db).map_or(Lsn(0), Log::watermark)
    }

    pub fn holds(&self, claim: &Claim) -> bool {
        let log = self.logs.get(&claim.db).and_then(|log| log.record(claim.lsn()));
        log.is_some_and(|record| claim.is(record.link()))
    }

    /// From now on two histories may use the same LSN.
    pub fn allow_rivals(&mut self) {
        self.has_rivals = true;
    }

    pub fn is_fenced(&self, group: GroupId) -> bool {
        self.newest.head.lineage.as_ref().is_some_and(|lineage| lineage.fenced.contains(&group))
    }

    /// The version whose columns analysts get.
    pub fn shown_version(&self, app: AppId) -> Option<Version> {
        self.newest.apps.0.get(&app)?.version_at(Cut::at(self.newest.head.snapshot))
    }

    pub fn has_passed(&self, group: GroupId, time: Timestamp) -> bool {
        self.newest.head.has_passed(group, time)
    }

    pub fn note_shipment(&mut self, shipment: &Shipment) {
        for record in &shipment.records {
            let first =
                self.shipped.entry((record.db, record.lsn)).or_insert_with(|| record.clone());
            assert!(
                first == record || self.has_rivals,
                "P3: database {} committed two records as number {}",
                record.db,
                record.lsn
            );
        }
    }

    pub fn note_arrival(&self, shipment: &Shipment) {
        let is_overtaken = |record: &Record| {
            let newest = self.logs.get(&record.db).and_then(|log| log.records.last());
            newest.is_some_and(|newest| newest.epoch > record.epoch)
        };
        if shipment.records.iter().any(is_overtaken) {
            reached("lake: an old home's batch arrived after the new home's");
        }
    }

    /// Whatever a receipt confirms must be the very record that was shipped.
    pub fn check_confirmed(&self, shipped: &[(DbId, Link)], receipt: &Receipt) {
        for (db, link) in shipped.iter().filter(|_| receipt.rift.is_none()) {
            let lsn = link.position.lsn;
            let is_confirmed = receipt.watermarks.iter().any(|it| it.0 == *db && it.1 >= lsn);
            let held = self.logs.get(db).and_then(|log| log.record(lsn));
            assert!(
                !is_confirmed || held.is_none_or(|held| held.link() == *link),
                "one history: record {lsn} of database {db} was confirmed, and the lake has another"
            );
        }
    }

    pub fn check_receipt(&self, receipt: &Receipt) {
        let newest = self.newest.head.snapshot;
        assert!(receipt.snapshot <= newest, "P5: a receipt names a snapshot after {newest}");
        for &(db, lsn) in &receipt.watermarks {
            let held = self.watermark(db);
            assert!(lsn <= held, "P2: record {lsn} of database {db} was confirmed at {held}");
        }
    }

    /// `added` are the records that `state` has and the snapshot before it lacked.
    pub fn commit<'a>(&mut self, state: &State, added: impl Iterator<Item = &'a Record>) {
        let (before, head) = (&self.newest.head, &state.head);
        let (snapshot, mut added) = (head.snapshot, added.peekable());
        assert!(
            match head.has_jumped() {
                true =>
                    head.at_or_before(SnapshotId(snapshot.0 - 1)) == before.snapshot
                        && added.peek().is_none(),
                false =>
                    snapshot == before.snapshot.next()
                        && (before.shards.is_empty() || head.committer == before.committer),
            },
            "P5: snapshot {snapshot} follows {}",
            before.snapshot
        );
        let (old, new) = (before.stamp(), head.stamp());
        assert!(
            new.time >= old.time && new.complete_to >= old.complete_to,
            "P5: {new:?} follows {old:?}"
        );
        if head.committer != before.committer && !before.shards.is_empty() {
            reached("lake: committer taken over");
        }
        if head.splits.len() > before.splits.len() {
            reached("lake: resharded");
        } else if before
            .shards
            .iter()
            .zip(&head.shards)
            .any(|(old, new)| old.ingester != new.ingester)
        {
            reached("lake: ingester changed");
        }
        for record in added {
            let Record { db, lsn, time, .. } = *record;
            tracing::debug!(
                "snapshot {snapshot} has {db}:{}.{lsn} {:?}",
                record.epoch,
                record.event
            );
            let log = self.logs.entry(db).or_default();
            let former_home = log.homes.last().copied();
            log.push(record);
            let is_answered = |home| before.has_passed(home, time);
            let was_sealed = matches!(record.event, Event::Adopt { .. });
            assert!(
                time > old.complete_to && (was_sealed || !former_home.is_some_and(is_answered)),
                "P5: record {lsn} of database {db} arrived after history was complete up to its time"
            );
            assert!(
                record.app.is_none_or(|app| state.apps.newest(app) >= record.version),
                "P6: snapshot {snapshot} has record {lsn} of database {db} without its version"
            );
        }
        self.newest = state.clone();
    }
}
