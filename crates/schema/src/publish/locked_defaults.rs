//! Refuses a column whose default would give a locked app's rows a value that the lock forbids.

use super::Mistake;
use crate::sql::affinity::allowed_classes;
use tidewater_model::schema::AppVersion;

pub fn check(version: &AppVersion) -> Result<(), Mistake> {
    for table in version.schema.tables.iter().filter(|it| version.restated.contains(&it.id)) {
        for column in table.columns.iter().filter(|it| it.added_in == version.version) {
            let class = column.added_default.as_ref().class();
            if let Some(class) =
                class.filter(|it| !allowed_classes(&column.declared_type).contains(it))
            {
                return Err(Mistake::new(format!(
                    "{}.{} is {} and the app is locked, so its default can't be of type {}",
                    table.name,
                    column.name,
                    column.declared_type,
                    class.name()
                )));
            }
        }
    }
    Ok(())
}
