//! Whether a version's migration can have any bearing on the rows of some tables.

use crate::App;
use crate::describe::COUNTERS;
use crate::plan::Plan;
use crate::sql::mentions;
use crate::virtual_table::VirtualTable;
use std::collections::BTreeSet;
use tidewater_model::{Result, TableId, Version};

impl App {
    /// Whether the newest version neither reads, writes nor alters these tables, a virtual one or
    /// the counters.
    pub fn leaves_alone(&self, tables: &BTreeSet<TableId>) -> Result<bool> {
        let before = Version(self.newest().0 - 1);
        let Some([previous, newest]) = self.steps(before, self.newest()).next() else {
            return Ok(false);
        };
        let is_used = !self.pending(before)?.tables.is_disjoint(tables);

        let (had, plan) = (Plan::storage_of(&previous)?, Plan::of(&newest)?);
        let mut storages = plan.stages.iter().map(|it| &it.storage).chain([&plan.storage]);
        let is_altered = storages.any(|it| tables.iter().any(|id| it.table(*id) != had.table(*id)));

        // Effects leave out the counters, which a view or trigger may also read for it.
        let mut texts = previous.schema.objects.iter().map(|it| &it.sql).chain([&newest.sql]);
        if texts.any(|sql| mentions(sql, COUNTERS)) {
            return Ok(false);
        }

        let mut names = VirtualTable::all(&previous.schema).map(|it| it.name).chain(["VIRTUAL"]);
        Ok(!is_used && !is_altered && !names.any(|name| mentions(&newest.sql, name)))
    }
}
