//! The [restated](super::restated) rows of a window. Only the tables that its upgrades reach are read.

use super::plan::Target;
use super::scan::read;
use super::source::{Batches, Values, Want};
use super::{ALL_DATABASES, AddedDefault, App, Cut, Focus, Rows, Scan, Window};
use crate::Lake;
use crate::files::{Columns, log, shred};
use crate::layout::Envelope;
use crate::manifest::{Head, Lane};
use crate::objects::Outcome;
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeSet;
use tidewater_model::schema::Table;
use tidewater_model::{DbId, ShardId, Version};

impl Lake {
    /// `upgraded` are the databases whose versions may have risen in the window. A reseed may first
    /// have taken them back to any version.
    pub(super) async fn restated_in(
        &self,
        head: &Head,
        (window, app): (Window, &App),
        upgraded: BTreeSet<DbId>,
        has_reseed: bool,
    ) -> Outcome<Vec<Batches>> {
        let (apps, all) = (self.objects.apps(head).await?, Focus::on(upgraded));
        let (index, mut sources) = (&apps.0[&app.version.app], Vec::new());
        for shard in head.shard_ids() {
            let focus = all.within(shard, &ALL_DATABASES);
            let Some(oldest) = self.oldest_version(shard, window, &focus).await? else { continue };
            let oldest = if has_reseed { Version(0) } else { oldest };
            let is_reached = |it: &&Table| index.restating(it.id).any(|it| it.0 > oldest);
            for table in app.version.schema.tables.iter().filter(is_reached) {
                let scan = Scan { focus: focus.clone(), ..whole_rows(window, app, shard, table) };
                let rows = self.restated_by_upgrades(scan).map_ok(|batch| shred::unshred(&batch));
                sources.push(rows.err_into().boxed());
            }
        }
        Ok(sources)
    }

    /// No database in the focus began the window at an earlier one. `None` if there are none.
    async fn oldest_version(
        &self,
        shard: ShardId,
        window: Window,
        focus: &Focus,
    ) -> Outcome<Option<Version>> {
        let Some(databases) = focus.extent() else { return Ok(None) };
        let (lane, cut, rows) = (Lane::Log, Cut::at(window.after), Rows::Live);
        let target = Target { shard, lane, cut, rows, databases };
        let want = Want::new(target, &[Envelope::Version], Values::NONE);
        let rowids = Some([log::POSITION_ROW..=log::POSITION_ROW].into());
        let batches = read(self.objects.clone(), Want { rowids, focus: focus.clone(), ..want });
        let versions =
            batches.map_ok(|it| it.ints(Envelope::Version).to_vec()).try_concat().await?;
        // Any others were created within the window.
        let has_all = focus.databases.as_ref().is_some_and(|all| all.len() == versions.len());
        Ok(Some(Version(versions.into_iter().min().filter(|_| has_all).unwrap_or(0) as u32)))
    }
}

pub(super) fn whole_rows(window: Window, app: &App, shard: ShardId, table: &Table) -> Scan {
    Scan {
        cut: Cut::at(window.to),
        shard,
        app: app.version.app,
        table: table.id,
        rows: Rows::Changes { after_snapshot: Some(window.after), after_time: None },
        databases: ALL_DATABASES,
        envelope: Envelope::ALL.into(),
        shreds: app.shreds.get(&table.id).into_iter().flatten().copied().collect(),
        defaults: table.columns.iter().filter_map(AddedDefault::of).collect(),
        focus: Focus::default(),
    }
}
