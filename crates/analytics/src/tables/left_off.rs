//! What a feed's consumer may have missed because of just where it left off: in a stage, or in a history
//! that has since been lost.

use super::other_versions::{by_version, other_versions};
use super::remade::{Follower, Since, Unseen, columns_read};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_lake::layout::Envelope;
use tidewater_lake::{App, Lake, Scan, View};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Code, DbId, Error, Lsn, Moment, Result, Timestamp, Version};
use tidewater_schema::following::recomputed;

pub struct LeftOff<'a> {
    lake: &'a Lake,
    app: &'a App,
    view: View,
    scan: &'a Scan,
    /// The scan's constant bounds. The consumer has passed them all.
    seen: Vec<Since>,
    /// The others, at which it may have left off later.
    unseen: Vec<Since>,
    /// The times of those that are LSNs. It may have read the table at any time since.
    lsn_times: Vec<Timestamp>,
}

impl<'a> LeftOff<'a> {
    pub async fn of(
        lake: &'a Lake,
        app: &'a App,
        view: View,
        scan: &'a Scan,
        unseen: &Unseen,
    ) -> Result<Self> {
        let mut this = Self {
            lake,
            app,
            view,
            scan,
            seen: Since::seen_by(scan),
            unseen: Vec::new(),
            lsn_times: Vec::new(),
        };
        for since in unseen {
            let since = match *since {
                Since::ChosenLsns | Since::Lsn(Lsn(0)) => continue,
                Since::Lsn(lsn) => {
                    let time = this.time_of(lsn).await?;
                    this.lsn_times.extend(time);
                    time.map_or(Since::AnyTimeOrLsn, Since::Time)
                }
                other => other,
            };
            this.unseen.push(since);
        }
        Ok(this)
    }

    /// An LSN has a time if the scan is of one database.
    async fn time_of(&self, lsn: Lsn) -> Result<Option<Timestamp>> {
        let only = self.scan.focus.databases.as_ref().filter(|it| it.len() == 1);
        let Some(&db) = only.and_then(|it| it.first()) else { return Ok(None) };
        let Some(newest) = if_kept(self.lake.database(db, None).await)?.flatten() else {
            return Ok(None);
        };
        if lsn > newest.position().lsn {
            return Ok(Some(self.view.time));
        }
        let then = self.lake.database(db, Some(Moment::Record { lsn, db: None })).await;
        Ok(if_kept(then)?.flatten().map(|it| it.last.time))
    }

    async fn view_at(&self, since: Since) -> Result<Option<View>> {
        let moment = match since {
            Since::Snapshot(it) if it.0 == 0 => return Ok(None),
            Since::Snapshot(it) if it < self.view.cut.snapshot => Moment::Snapshot(it),
            Since::Time(it) if it < self.view.time => Moment::Time(it),
            _ => return Ok(since.is_moment().then_some(self.view)),
        };
        if_kept(self.lake.view(Some(moment)).await)
    }

    /// The versions that may have been staged at a bound of some kind, and weren't yet released at another.
    async fn stages(&self, is_asked: fn(Since) -> bool) -> Result<BTreeSet<Version>> {
        let (mut staged, mut passed) = (BTreeSet::new(), Version(0));
        for &since in self.seen.iter().chain(&self.unseen) {
            let then = since.app(self.lake, self.app, self.scan.cut).await?;
            let then = then.filter(|it| it.version.app == self.scan.app);
            if let Some(then) = then.as_ref().filter(|_| self.seen.contains(&since)) {
                passed = passed.max(then.version.version);
            }
            match since.is_moment() {
                _ if !is_asked(since) => {}
                true => staged.extend(then.and_then(|it| it.staged).map(|it| it.version)),
                false => staged.extend(&self.app.once_staged),
            }
        }
        Ok(staged.split_off(&passed.next()))
    }

    /// The updates at the end of a stage have the times and LSNs of earlier records. These versions' may
    /// be left out.
    pub async fn unheard_stages(&self) -> Result<BTreeSet<Version>> {
        self.stages(Since::is_by_record).await
    }

    /// Whether any of its bounds may lie in a stage.
    pub async fn may_be_in_a_stage(&self) -> Result<bool> {
        Ok(!self.stages(|_| true).await?.is_empty())
    }

    /// A virtual column follows a staged formula from when its database takes that version until the
    /// version is withdrawn, and an earlier formula while a release is held back. No change tells of that.
    pub async fn check_formulas(&self, table: &Table) -> Result<()> {
        let read = columns_read(table, self.scan);
        if read.iter().all(|it| it.generated != Some(Generated::Virtual)) {
            return Ok(());
        }
        let refusal = |version: Version, column: &str| {
            load_again(&format!(
                "a database has begun or ceased to compute the column {column} of {} as version {version} \
                 does, and no change says so",
                table.name
            ))
        };
        let mut suspects = self.stages(|_| true).await?;
        if self.seen.is_empty()
            && let Some(&time) = self.lsn_times.iter().min()
            && let Some(then) = Since::Time(time).app(self.lake, self.app, self.scan.cut).await?
        {
            suspects.extend(&self.app.never_released - &then.never_released);
        }
        for version in &suspects & &self.app.never_released {
            let withdrawn = self.lake.version(self.scan.app, version).await?;
            if let Some(column) = recomputed(&withdrawn, table, &read) {
                return Err(refusal(version, &column.name));
            }
        }
        let change = self.change_of_formula(table, &read).await?;
        change.map_or(Ok(()), |(version, column)| Err(refusal(version, &column.name)))
    }

    /// A version whose formula for a column some database may have taken or left since.
    async fn change_of_formula<'c>(
        &self,
        table: &Table,
        read: &[&'c Column],
    ) -> Result<Option<(Version, &'c Column)>> {
        if self.seen.is_empty() && self.unseen.is_empty() {
            return Ok(None);
        }
        let (now, mut found) = (self.other_formulas(self.app, self.view, table, read).await?, None);
        for since in self.seen.iter().chain(&self.unseen) {
            let app = since.app(self.lake, self.app, self.scan.cut).await?;
            // From before the app, a consumer has no older rows.
            if since.is_moment() && app.is_none() {
                continue;
            }
            let then = match app.zip(self.view_at(*since).await?) {
                Some((app, view)) => self.other_formulas(&app, view, table, read).await?,
                None => BTreeMap::new(),
            };
            let has_changed = |db| now.get(db).map(|it| it.0) != then.get(db).map(|it| it.0);
            match now.iter().chain(&then).find(|it| has_changed(it.0)) {
                None if self.seen.contains(since) => return Ok(None),
                change => found = found.or(change.map(|it| *it.1)),
            }
        }
        Ok(found)
    }

    /// The databases that computed one of these columns otherwise than `table` does.
    async fn other_formulas<'c>(
        &self,
        app: &App,
        view: View,
        table: &Table,
        read: &[&'c Column],
    ) -> Result<BTreeMap<DbId, (Version, &'c Column)>> {
        let mut all = BTreeMap::new();
        for other in other_versions(self.lake, app, self.scan, view).await? {
            if let Some(column) = recomputed(&other.version, table, read) {
                all.extend(other.databases.iter().map(|db| (*db, (other.version.version, column))));
            }
        }
        Ok(all)
    }

    /// The updates that give a database the defaults of a release that it is kept from have the time and
    /// LSN of an earlier record too. Its upgrade gives them again.
    pub async fn check_held_back_defaults(&self, table: &Table, follower: &Follower) -> Result<()> {
        let mut filled = columns_read(table, self.scan);
        filled.retain(|it| {
            it.fills_older_rows() && (Version(2)..=self.app.held_back).contains(&it.added_in)
        });
        let mut bounds = self.seen.iter().chain(&self.unseen);
        if filled.is_empty() || !follower.replays || !bounds.any(|it| it.is_by_record()) {
            return Ok(());
        }
        let mut heard = self.app.held_back;
        for since in self.seen.iter().chain(&self.unseen) {
            let then = match since.app(self.lake, self.app, self.scan.cut).await? {
                None if since.is_moment() => continue,
                then => then.map_or(Version(0), |it| it.held_back),
            };
            if self.seen.contains(since) {
                filled.retain(|it| it.added_in > then);
            }
            if since.is_by_record() {
                heard = heard.min(then);
            }
        }
        filled.retain(|it| it.added_in > heard);
        let Some(column) = filled.into_iter().max_by_key(|it| it.added_in) else { return Ok(()) };
        let versions = by_version(self.lake, self.scan, self.view).await?;
        for (version, _) in versions.range(Version(1)..column.added_in) {
            if self.lake.version(self.scan.app, *version).await?.schema.table(table.id).is_some() {
                return Err(load_again(&format!(
                    "a database that has yet to take version {} shows a value in the column {} of {}, and \
                     no change after that time or LSN says so",
                    column.added_in, column.name, table.name
                )));
            }
        }
        Ok(())
    }

    /// Whoever replays the changes after a lost moment holds rows that no change will undo. The lake
    /// itself checks a constant bound on `_snapshot`, and reports are left alone.
    pub async fn check_not_lost(&self) -> Result<()> {
        let reads = |column| self.scan.envelope.contains(&column);
        let lost = self.lake.lost_times(self.view).await?;
        let Some(last_end) = lost.iter().map(|it| it.end).max() else { return Ok(()) };
        let mut may_be_lost = false;
        for since in self.seen.iter().chain(&self.unseen) {
            may_be_lost |= match *since {
                Since::Snapshot(it) if it.0 == 0 || self.seen.contains(since) => false,
                Since::Snapshot(_) => reads(Envelope::Op) && self.view_at(*since).await?.is_none(),
                Since::AnySnapshot if reads(Envelope::Op) => true,
                _ if !reads(Envelope::Sequence) => false,
                Since::Time(time) => lost.iter().any(|it| it.start < time && time < it.end),
                _ => true,
            };
        }
        if !may_be_lost {
            return Ok(());
        }
        for since in &self.seen {
            if self.view_at(*since).await?.is_some_and(|it| it.time >= last_end) {
                return Ok(());
            }
        }
        Err(load_again(
            "the query's lower bound may be a moment that was lost when the store was put back from an \
             older copy",
        ))
    }
}

/// `None` for what the lake has lost or no longer keeps.
fn if_kept<T>(found: Result<T>) -> Result<Option<T>> {
    match found {
        Err(error) if [Code::PastRetention, Code::NotFound, Code::Erased].contains(&error.code) => {
            Ok(None)
        }
        found => found.map(Some),
    }
}

fn load_again(cause: &str) -> Error {
    Code::PastRetention.error(format!(
        "{cause}: read the whole table again, and follow its changes with the snapshot of that reply as \
         a constant bound"
    ))
}
