//! Refuses to make a virtual column stored under its name.
//!
//! The lake has no values for a virtual column, and computes it. Analysts would look for stored values
//! under that name, and find none for a database that has yet to upgrade.

use super::Mistake;
use crate::copies::named;
use tidewater_model::planted::planted;
use tidewater_model::schema::{Generated, Schema};

pub fn check(before: &Schema, after: &Schema) -> Result<(), Mistake> {
    if planted("store-virtual-columns") {
        return Ok(());
    }
    for (old, new) in after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new))) {
        let mut stored = new.columns.iter().filter(|it| it.generated == Some(Generated::Stored));
        let was_virtual = |name: &str| {
            named(old, name).is_some_and(|it| it.generated == Some(Generated::Virtual))
        };
        if let Some(column) = stored.find(|it| was_virtual(&it.name)) {
            return Err(Mistake::new(format!(
                "{}.{} is a virtual column, and can't become STORED under the same name, since \
                 analysts would have no values for databases that have yet to upgrade: give the \
                 stored column a new name",
                new.name, column.name
            )));
        }
    }
    Ok(())
}
