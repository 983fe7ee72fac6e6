//! Whether a migration sets a column without taking another's values there, though it reads that one.

use super::renewals::clears;
use crate::App;
use crate::departures::{Place, column_at, has};
use crate::plan::{Action, Plan};
use crate::sql::Tokens;
use crate::sql::tokens::Span;
use std::collections::BTreeSet;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, Version};

/// Unlike `max` or `group_concat`, these give no row's value.
const SUMMARIES: [&str; 4] = ["count", "sum", "total", "avg"];

impl App {
    /// Whether every update of `to` in a release only sums `from` up. If it `allows_repairs`, an update may
    /// also choose rows by `from` to set a column that is as old, though folding a flag into a state looks the same.
    /// `reached` are the columns that the release may have set from it.
    pub(crate) fn only_consults(
        &self,
        release: &AppVersion,
        [from, to]: [Place; 2],
        reached: &BTreeSet<Place>,
        allows_repairs: bool,
    ) -> Result<bool> {
        let mut is_set = false;
        for stage in Plan::of(release)?.stages {
            let Some((table, _)) = column_at(&stage.schema, to) else { continue };
            let holders = table.columns.iter().filter(|it| {
                let place = (table.id, it.id);
                place == from || it.generated.is_some() || place != to && reached.contains(&place)
            });
            let holders = Vec::from_iter(holders.map(|it| &it.name));
            for step in &stage.steps {
                let Action::Run { sql, .. } = &step.action else { continue };
                let tokens = Tokens::new(sql);
                if clears(&tokens, &stage.schema, to) != Some(false) {
                    continue;
                }
                let summaries = tokens.all().filter(|at| is_summary(&tokens, *at, from.0 == to.0));
                let summaries = Vec::from_iter(summaries.map(|at| tokens.inside(at)));
                let may_read = |span: Span| {
                    span.filter(|at| !summaries.iter().any(|it| it.contains(at))).any(|at| {
                        tokens.is(at, "FROM")
                            || tokens.is(at, "IN") && !tokens.is(at + 1, "(")
                            || holders.iter().any(|it| tokens.names(at, it))
                    })
                };
                let values = tokens.until(0, |at| tokens.is(at, "WHERE"));
                let choice = values.end..tokens.all().end;
                if may_read(values)
                    || may_read(choice)
                        && !(allows_repairs && self.is_as_old(to, from, release.version))
                {
                    return Ok(false);
                }
                is_set = true;
            }
        }
        Ok(is_set)
    }

    /// Whether the first version that has `other` has `place` too.
    pub(crate) fn is_as_old(&self, place: Place, other: Place, last: Version) -> bool {
        let is_in = |version, place| self.version(version).is_some_and(|it| has(&it.schema, place));
        let all = Vec::from_iter((self.first().0..=last.0).map(Version));
        all.get(all.partition_point(|it| !is_in(*it, other))).is_some_and(|it| is_in(*it, place))
    }
}

/// Whether a subquery opens here whose only result is a summary. Within one table, a sum may be of the row's own values.
fn is_summary(tokens: &Tokens, open: usize, is_same_table: bool) -> bool {
    if !(tokens.is(open, "(") && tokens.is(open + 1, "SELECT") && tokens.is(open + 3, "(")) {
        return false;
    }
    let (mut name, end) = (open + 2, tokens.after(open + 3));
    if tokens.is_any(name, &["coalesce", "ifnull"]) {
        name += 2;
        if !(tokens.is(name + 1, "(")
            && tokens.after(name + 1) + 3 == end
            && tokens.is_literal(end - 2))
        {
            return false;
        }
    }
    tokens.is(end, "FROM") && tokens.is_any(name, &SUMMARIES[..if is_same_table { 1 } else { 4 }])
}
