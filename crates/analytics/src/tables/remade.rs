//! Refuses a query that may follow the feed across a [difference](tidewater_schema::following) that
//! none of its changes tells of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_lake::{App, Cut, Lake, Rows, Scan};
use tidewater_model::schema::{AppVersion, Column, Table};
use tidewater_model::{Code, Error, Lsn, Result, SnapshotId, Timestamp, Version};
use tidewater_schema::following::{Difference, NewNames, differences};

/// The place after which a query may take a table's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Since {
    Snapshot(SnapshotId),
    Time(Timestamp),
    Lsn(Lsn),
    AnySnapshot,
    AnyTimeOrLsn,
    /// It names a record by a constant, as a look-up does.
    ChosenLsns,
}

/// The lower bounds that a query may have on a table's changes, and that its scans aren't told.
pub type Unseen = BTreeSet<Since>;

impl Since {
    /// A scan's constant bounds.
    pub(super) fn seen_by(scan: &Scan) -> Vec<Self> {
        let Rows::Changes { after_snapshot, after_time } = scan.rows else { return Vec::new() };
        after_snapshot.map(Self::Snapshot).into_iter().chain(after_time.map(Self::Time)).collect()
    }

    pub(super) fn is_moment(self) -> bool {
        matches!(self, Self::Snapshot(_) | Self::Time(_))
    }

    /// Whether it leaves out the updates that a snapshot adds to earlier records.
    pub(super) fn is_by_record(self) -> bool {
        matches!(self, Self::Time(_) | Self::AnyTimeOrLsn)
    }

    /// The app as it was there, if the place is known and the app had a version.
    pub(super) async fn app(self, lake: &Lake, app: &App, to: Cut) -> Result<Option<App>> {
        let cut = match self {
            Self::Snapshot(it) => Cut { snapshot: it.min(to.snapshot), ..to },
            Self::Time(it) => Cut { time: Some(to.time.map_or(it, |to| to.min(it))), ..to },
            _ => return Ok(None),
        };
        if cut.snapshot.0 == 0 {
            return Ok(None);
        }
        lake.app(&app.version.app_name, cut).await
    }

    async fn version(self, lake: &Lake, app: &App, to: Cut) -> Result<Option<Arc<AppVersion>>> {
        Ok(self.app(lake, app, to).await?.map(|then| then.version))
    }
}

pub fn columns_read<'a>(table: &'a Table, scan: &Scan) -> Vec<&'a Column> {
    let is_read = |column: &&Column| scan.shreds.iter().any(|it| it.column == column.id);
    table.columns.iter().filter(is_read).collect()
}

/// Where a consumer that sends a scan of history may have left off.
pub struct Follower {
    /// The app's earlier versions that may have been the newest there, the latest first.
    pub versions: Vec<Arc<AppVersion>>,
    /// Whether it is bounded by `_snapshot` or reads `_seq`, as the manual's feed is and does.
    pub replays: bool,
    /// The version at its constant bound.
    at_bound: Option<Arc<AppVersion>>,
}

impl Follower {
    pub async fn of(lake: &Lake, app: &App, scan: &Scan, unseen: &Unseen) -> Result<Self> {
        let seen = Since::seen_by(scan);
        let (now, mut found) = (&app.version, Vec::new());
        for since in &seen {
            found.extend(since.version(lake, app, scan.cut).await?);
        }
        let at_bound = found.into_iter().max_by_key(|it| (it.app, it.version));
        let mut versions = Vec::new();
        if unseen.iter().any(|it| !it.is_moment()) {
            let passed = at_bound.as_ref().filter(|it| it.app == now.app);
            for version in (passed.map_or(0, |it| it.version.0) + 1..now.version.0).rev() {
                if !app.never_released.contains(&Version(version)) {
                    versions.push(lake.version(now.app, Version(version)).await?);
                }
            }
        } else {
            let rank = |it: &Arc<AppVersion>| (it.app, it.version);
            let mut later = BTreeMap::new();
            for since in unseen {
                later.extend(since.version(lake, app, scan.cut).await?.map(|it| (rank(&it), it)));
            }
            later.retain(|at, _| Some(*at) > at_bound.as_ref().map(rank) && *at != rank(now));
            versions.extend(later.into_values().rev());
        }
        versions
            .extend(at_bound.clone().filter(|it| (it.app, it.version) != (now.app, now.version)));
        let replays = seen
            .iter()
            .chain(unseen)
            .any(|it| matches!(it, Since::Snapshot(_) | Since::AnySnapshot))
            || scan.envelope.contains(&Envelope::Sequence);
        Ok(Self { versions, replays, at_bound })
    }

    /// Whether its constant bound is from after the release that followed this version.
    pub fn has_passed(&self, version: Version) -> bool {
        self.at_bound.as_ref().is_some_and(|it| it.version > version)
    }

    /// Refuses a scan of the changes since a place at which a name that it reads meant another thing.
    /// Its bounds may leave out the updates that ended the stages of the versions in `staged`.
    pub async fn check_names(
        &self,
        lake: &Lake,
        app: &App,
        table: &Table,
        scan: &Scan,
        staged: &BTreeSet<Version>,
    ) -> Result<()> {
        let read = columns_read(table, scan);
        for then in self.versions.iter().rev() {
            let found = match then.app == scan.app {
                true => differences(then, table, &read),
                false if then.schema.table_named(&table.name).is_none() => continue,
                false => vec![Difference::Replaced(None)],
            };
            let was_staged = |it: &Column| staged.contains(&it.added_in);
            for difference in found {
                let is_untold = match difference {
                    Difference::Replaced(_) => true,
                    _ if !self.replays => false,
                    Difference::Back(_) => true,
                    Difference::New => table.columns.iter().any(was_staged),
                    Difference::Added(new) => {
                        was_staged(new)
                            || lake.is_filled_unseen(app.version.app, table.id, new).await?
                    }
                };
                if is_untold {
                    return Err(self.refusal(then, &difference.describe(table)));
                }
            }
            if self.replays
                && let Some(names) = NewNames::since(then, table, &read)
            {
                let earlier = (1..then.version.0).map(Version);
                for version in earlier.filter(|it| !app.never_released.contains(it)) {
                    if let Some(reuse) = names.reused_from(&*lake.version(then.app, version).await?)
                    {
                        return Err(self.refusal(then, &reuse.describe(table)));
                    }
                }
            }
        }
        Ok(())
    }

    fn refusal(&self, then: &Arc<AppVersion>, what: &str) -> Error {
        let advice = match self.at_bound.as_ref().is_some_and(|it| Arc::ptr_eq(it, then)) {
            true => {
                "read the whole table again, and follow its changes from the snapshot of that reply"
            }
            false => {
                "the query's condition on _snapshot, _time or _lsn may be a lower bound from before \
                 that, so add a later one on _snapshot or _time, as a constant or a parameter"
            }
        };
        Code::PastRetention.error(format!(
            "a release has {what} since version {}, and no change says so: {advice}",
            then.version
        ))
    }
}
