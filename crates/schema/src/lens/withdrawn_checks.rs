//! On a database that has yet to leave a withdrawn version, older clients may write what the returning
//! `CHECK`s allow. If the two versions allow no value in common, nothing else could mend its rows.

use crate::App;
use crate::names::column_mark;
use crate::sql::Tokens;
use crate::sql::definition::ClauseKind::Check;
use crate::storage::{Clause, Storage};
use std::ops::Range;
use tidewater_model::Version;
use tidewater_model::schema::AppVersion;

impl App {
    /// The withdrawal by whose rules a client may write too. If the version that it goes back to is
    /// retired, the stored one is all that is left to mend in.
    pub(crate) fn returning_for(&self, [stored, client]: [&AppVersion; 2]) -> Option<Version> {
        let mends = client.version < stored.version
            || self.last_standing(stored.version) < self.oldest_live();
        Some(self.first_standing(stored.version)).filter(|it| mends && *it > stored.version)
    }
}

/// Has each `CHECK` that goes also pass where those that return to its columns do. `next` is the
/// withdrawal's storage.
pub fn relax(storage: &mut Storage, next: &Storage) {
    for table in &mut storage.tables {
        let Some(next) = next.table(table.id) else { continue };
        let checks = Vec::from_iter(next.clauses().map(|it| it.1).filter(|it| it.kind == Check));
        let mut returning = checks.clone();
        returning.retain(|check| table.clauses().all(|it| it.1 != *check));
        let marks = Vec::from_iter(table.columns.iter().map(|it| column_mark(table.id, it.id)));
        let beside = table.columns.iter_mut().flat_map(|it| &mut it.clauses);
        let clauses = beside.chain(&mut table.constraints);
        for going in clauses.filter(|it| it.kind == Check && !checks.contains(&&**it)) {
            let overlaps = |it: &Clause| {
                marks.iter().any(|mark| it.template.contains(mark) && going.template.contains(mark))
            };
            let others = returning.iter().filter(|it| overlaps(it));
            let others = Vec::from_iter(others.map(|it| &it.template[condition(it)]));
            let others = if others.is_empty() { "1".into() } else { others.join(" AND ") };
            let own = condition(going);
            let either = format!("({} OR {others})", &going.template[own.clone()]);
            going.template.replace_range(own, &either);
            table.as_declared = false;
        }
    }
}

/// In bytes, with its parentheses.
fn condition(check: &Clause) -> Range<usize> {
    let tokens = Tokens::new(&check.template);
    let open = tokens.all().find(|at| tokens.is(*at, "(")).expect("a CHECK has a condition");
    tokens.bytes(open..tokens.after(open))
}
