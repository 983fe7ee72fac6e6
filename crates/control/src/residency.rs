//! Keeps every copy of a database on the edges of its jurisdiction.
//!
//! The driver records in the catalog what nodes' files say, and every decision reads it from there. So
//! a node whose file is old can't send a database abroad.

use crate::Control;
use crate::layout::{Layout, MEMBERS};
use std::collections::BTreeSet;
use tidewater_catalog::{Sql, json};
use tidewater_model::config::NodeConfig;
use tidewater_model::home::GroupRoute;
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::{Code, DbId, Epoch, Result};

/// [`Layout::outsiders`] is empty, as a condition on `groups`, for a write that reads no layout first.
pub(crate) const HAS_NO_OUTSIDERS: &str = "NOT EXISTS (
    SELECT 1 FROM jurisdictions j
    CROSS JOIN json_each(iif(groups.settled, groups.members, coalesce(holders, groups.members))) seat
    CROSS JOIN nodes n ON n.id = seat.value
    WHERE groups.region IN (SELECT value FROM json_each(j.regions))
    AND n.config->>'region' NOT IN (SELECT value FROM json_each(j.regions)))";

impl Layout {
    /// The names of the edges outside a group's jurisdiction that are in it, or have yet to leave.
    pub fn outsiders<'a>(&'a self, route: &'a GroupRoute) -> BTreeSet<&'a str> {
        let holders = self.configs(self.holders.get(&route.group).unwrap_or(&route.members));
        let outside = holders.filter(|edge| !self.jurisdictions.allow(&route.region, &edge.region));
        outside.map(|edge| &*edge.name).collect()
    }

    /// The open groups of a region in which a new database would have no copy outside.
    pub fn receiving_groups<'a>(&'a self, region: &'a str) -> impl Iterator<Item = &'a GroupRoute> {
        self.open_groups(region).filter(|route| self.outsiders(route).is_empty())
    }

    /// Those of the `offered` regions that may take the databases of `home`. It fails if none may.
    pub fn destinations(&self, home: &str, offered: &[String]) -> Result<Vec<String>> {
        let allowed = offered.iter().filter(|to| self.jurisdictions.allow(home, to));
        let allowed = Vec::from_iter(allowed.cloned());
        match self.jurisdictions.of(home).filter(|_| allowed.is_empty()) {
            None => Ok(allowed),
            Some(name) => Err(Code::Conflict.error(format!(
                "the databases of {home} must stay in jurisdiction {name}, which has none of {}: \
                 name an open region inside it, or add or reopen one first",
                offered.join(", ")
            ))),
        }
    }

    /// Those of the `regions` from which a database could return to `home`.
    pub fn with_a_way_back(&self, home: &str, regions: &[String]) -> Vec<String> {
        regions.iter().filter(|to| self.jurisdictions.allow(to, home)).cloned().collect()
    }

    /// Where an evacuation that names no targets may go. It binds no database that was free.
    pub fn default_destinations(&self, home: &str, open: &[String]) -> Result<Vec<String>> {
        let regions = self.with_a_way_back(home, &self.destinations(home, open)?);
        if regions.is_empty() {
            return Err(Code::Conflict.error(format!(
                "every other open region is in a jurisdiction, which the databases of {home} could \
                 never leave again: if that is meant, name the targets with --to"
            )));
        }
        Ok(regions)
    }

    /// The edges that a region's groups may be given.
    pub fn edges_for<'a>(
        &'a self,
        region: &'a str,
    ) -> impl Iterator<Item = &'a NodeConfig> + Clone {
        let open = self.active_edges().filter(|edge| self.is_open(&edge.region));
        open.filter(move |edge| self.jurisdictions.allow(region, &edge.region))
    }

    /// Whether a region's groups could have all their members only by leaving its jurisdiction.
    pub fn lacks_room_inside(&self, region: &str) -> bool {
        self.jurisdictions.of(region).is_some()
            && self.room(self.edges_for(region)) < MEMBERS.min(self.room(self.active_edges()))
    }

    /// Fails if it is its jurisdiction that keeps an open region from taking databases.
    pub fn check_receives(&self, region: &str) -> Result<()> {
        let Some(name) = self.jurisdictions.of(region) else { return Ok(()) };
        if self.receiving_groups(region).next().is_some() {
            Ok(())
        } else if self.lacks_room_inside(region) {
            Err(Code::Conflict.error(format!(
                "{region} takes no databases, as jurisdiction {name} has fewer than three edges on \
                 hosts of their own: add edges there"
            )))
        } else if self.open_groups(region).next().is_some() {
            Err(Code::Unavailable.error(format!(
                "{region} takes no databases until its groups have moved into jurisdiction {name}: \
                 try again, and see `tidewater status`"
            )))
        } else {
            Ok(())
        }
    }

    /// Refuses to let edges go if a jurisdiction's groups would then need one outside it.
    pub fn check_room_inside(
        &self,
        what: &str,
        leaves: impl Fn(&NodeConfig) -> bool,
    ) -> Result<()> {
        for leaver in self.active_edges().filter(|it| leaves(it) && self.is_open(&it.region)) {
            let left = self.edges_for(&leaver.region).filter(|edge| !leaves(edge));
            if let Some(name) = self.jurisdictions.of(&leaver.region)
                && self.room(left) < MEMBERS
            {
                return Err(Code::Conflict.error(format!(
                    "{what} would leave jurisdiction {name} fewer than three edges on hosts of \
                     their own: add edges there first"
                )));
            }
        }
        Ok(())
    }
}

/// The later of the regions that the catalog and the lake give a database, or both if neither is.
pub fn last_homes<'a>(
    listed: Option<(&'a str, Epoch)>,
    seen: (&'a str, Epoch),
) -> impl Iterator<Item = &'a str> {
    let last = listed.map_or(seen.1, |it| it.1.max(seen.1));
    listed.into_iter().chain([seen]).filter(move |it| it.1 == last).map(|it| it.0)
}

impl Layout {
    /// Whether a region keeps its jurisdiction although the file has dropped it, as a file must once the
    /// region's machines are unlisted. A lost one has yet to be written off, and an emptied one is still
    /// the last home of its deleted databases.
    fn stays_bound(&self, region: &str, file: &Jurisdictions) -> bool {
        let mut groups = self.groups_in(region).peekable();
        let is_in_use = self.is_open(region) && self.active_edges().any(|it| it.region == region);
        groups.peek().is_none() && !is_in_use && file.of(region).is_none()
            || groups.any(|group| self.are_mostly_dead(&group.route.members))
    }

    /// What a node's file says, and the regions that stay bound.
    fn jurisdictions_due(&self, file: &Jurisdictions) -> Jurisdictions {
        Jurisdictions(BTreeSet::from_iter(file.0.iter().map(|(name, listed)| {
            // It may have been renamed.
            let before = self.jurisdictions.0.iter().filter(|(former, regions)| {
                former == name
                    || !regions.is_disjoint(listed) && file.0.iter().all(|it| it.0 != *former)
            });
            let kept = before.flat_map(|it| &it.1).filter(|it| self.stays_bound(it, file));
            (name.clone(), listed.iter().chain(kept).cloned().collect())
        })))
    }
}

impl Control {
    pub(crate) async fn jurisdictions(&self) -> Result<Jurisdictions> {
        let sql = Sql::new("SELECT name, regions FROM jurisdictions");
        let rows = self.catalog().read(sql, |row| (row.get(), row.json())).await?;
        Ok(Jurisdictions(rows.into_iter().collect()))
    }

    /// The driver's step. A jurisdiction binds once any file has it, and until all are known to lack it.
    pub(crate) async fn record_jurisdictions(&self, layout: &mut Layout) -> Result<()> {
        let mut due = layout.jurisdictions_due(&self.net().config().jurisdictions);
        if !self.net().has_heard_all_settings() {
            due = due.and(&layout.jurisdictions);
        }
        if due == layout.jurisdictions {
            return Ok(());
        }
        // Only what this driver has read is removed, as a successor may have added more.
        let remove = Sql::new(
            "DELETE FROM jurisdictions
             WHERE (name, regions) IN (SELECT value->>0, value->>1 FROM json_each(?))",
        );
        let add = Sql::new(
            "INSERT OR IGNORE INTO jurisdictions SELECT value->>0, value->>1 FROM json_each(?)",
        );
        let remove = remove.bind(json(&(&layout.jurisdictions.0 - &due.0)));
        self.catalog().write([remove, add.bind(json(&due.0))]).await?;
        layout.jurisdictions = due;
        Ok(())
    }

    /// A fork is bound by its source's last home, whichever moment it copies. The catalog may have missed
    /// a move, and so may the lake, which has last `seen` it in this region and epoch.
    pub async fn check_may_fork(&self, source: DbId, seen: (&str, Epoch), to: &str) -> Result<()> {
        let home = Sql::new(
            "SELECT region, d.epoch FROM databases d JOIN groups ON groups.id = d.home
             WHERE d.id = ? AND region != ''",
        );
        let catalog = self.catalog();
        let home = catalog.read(home.bind(source), |row| (row.get::<String>(), row.get()));
        let (layout, home) = futures::try_join!(self.layout(), home)?;
        layout.region(to)?;
        let mut homes =
            last_homes(home.first().map(|(region, epoch)| (region.as_str(), *epoch)), seen);
        homes.try_for_each(|home| layout.jurisdictions.check_allow(home, to))
    }

    /// For a reseed, which goes by the nodes' files, since the catalog may be an old copy.
    pub fn check_may_rebuild(&self, home: &str, target: &GroupRoute) -> Result<()> {
        let config = self.net().config();
        config.jurisdictions.check_allow(home, &target.region)?;
        let mut members = target.members.iter().filter_map(|member| config.node(*member));
        members.try_for_each(|edge| config.jurisdictions.check_allow(&target.region, &edge.region))
    }
}
