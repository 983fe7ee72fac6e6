//! Keeps a table that a version of 0.3.0 or earlier makes again from inheriting the dropped one's
//! children. Today's versions have that test among their steps.

use super::{Upgrader, misfit, orphans, steps};
use crate::App;
use crate::plan::Plan;
use crate::publish::{adopting, made_again};
use tidewater_model::Version;

impl Upgrader<'_> {
    /// Comes once the database is at `to`, so that a later release can delete those children.
    pub(super) fn refuse_heirs(
        &mut self,
        app: &App,
        [from, to]: [Version; 2],
    ) -> rusqlite::Result<()> {
        let Some(last) = app.version(to) else { return Ok(()) };
        let passed = app.versions().windows(2).filter(|it| (from..to).contains(&it[0].version));
        for [previous, version] in passed.map(|pair| [&pair[0], &pair[1]]) {
            if Plan::is_current(version)
                || adopting(&previous.schema, &version.schema).next().is_none()
            {
                continue;
            }
            let all = app.unpacked_from(Version(1));
            let earlier = &all.versions()[..previous.version.0 as usize];
            for (parent, ..) in made_again(earlier, &version.schema) {
                let Some(parent) = last.schema.table(parent.id) else { continue };
                if orphans::count(self.connection, Some(&parent.name))?.total() > 0 {
                    self.version = version.version;
                    return Err(misfit(steps::inherits(&parent.name)));
                }
            }
        }
        Ok(())
    }
}
