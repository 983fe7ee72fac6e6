//! The columns that a schema's triggers compute from others, as the triggers' text shows them.

use crate::copies::named;
use crate::departures::Place;
use crate::effects::table_of;
use crate::sql::trigger::TriggerText;
use std::collections::BTreeSet;
use tidewater_model::schema::Schema;

/// Each column that a trigger reads for another's value, with that other. Keys and totals are left out.
pub struct Links(BTreeSet<[Place; 2]>);

impl Links {
    pub fn of(schema: &Schema) -> Self {
        let mut links = BTreeSet::new();
        for (on, object) in schema.objects.iter().filter_map(|it| Some((table_of(schema, it)?, it)))
        {
            let TriggerText { tokens, steps, .. } = TriggerText::read(&object.sql);
            for step in steps {
                let Some(table) = step.target.and_then(|it| schema.table_named(&it.1)) else {
                    continue;
                };
                for (columns, span) in step.assignments {
                    let mut value = tokens.after(span.start)..span.end;
                    let is_of =
                        |at: usize, row| tokens.follows(at, &["."]) && tokens.names(at - 2, row);
                    let adds_up = |at| {
                        tokens.is_any(at, &["count", "sum", "total", "avg"])
                            && tokens.is(at + 1, "(")
                            || columns.iter().any(|it| tokens.names(at, it))
                                && tokens.is_any(at + 1, &["+", "-"])
                    };
                    if value.clone().any(adds_up) {
                        continue;
                    }
                    if value.clone().any(|at| is_of(at, "excluded")) {
                        value = step.span.clone();
                    }
                    let read = value.filter(|at| {
                        is_of(*at, "new") || table.id == on.id && !tokens.is_literal(*at)
                    });
                    for from in read.filter_map(|at| named(on, &tokens.name(at))) {
                        let set = columns.iter().filter_map(|it| named(table, it));
                        let pairs = set.map(|to| [(on.id, from.id), (table.id, to.id)]);
                        links.extend(pairs.filter(|[one, other]| {
                            one != other && !on.primary_key.contains(&from.id)
                        }));
                    }
                }
            }
        }
        Self(links)
    }

    pub fn has(&self, from: Place, to: Place) -> bool {
        self.0.contains(&[from, to])
    }

    pub fn all(&self) -> impl Iterator<Item = [Place; 2]> {
        self.0.iter().copied()
    }
}
