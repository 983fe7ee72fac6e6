//! Lets a restore or an import give a locked app a value that one of its earlier versions allowed.
//!
//! A retyped column keeps each value as it was written, so old rows have such values.

use tidewater_model::{AppId, ColumnId, StorageClass, TableId, Timestamp, ValueRef};
use tidewater_schema::sql::affinity::allowed_classes;
use tidewater_schema::{App, Captured};

#[derive(Default)]
pub struct EarlierTypes {
    /// `None` for a client's own writes, which must fit the version that it speaks.
    pub app: Option<App>,
    /// Old versions are slow to read. The time is that of publishing the app's newest.
    allowed: Vec<(AppId, Timestamp, TableId, ColumnId, StorageClass)>,
}

impl EarlierTypes {
    pub fn allow(&mut self, table: &Captured, column: usize, value: ValueRef<'_>) -> bool {
        let Some((app, class)) = self.app.as_ref().zip(value.class()) else { return false };
        let Some(newest) = app.last() else { return false };
        let column = table.columns[column].id;
        let key = (newest.app, newest.published_at, table.id, column, class);
        if self.allowed.contains(&key) {
            return true;
        }
        let is_allowed = app.versions().any(|version| {
            let mut columns = version.schema.table(table.id).into_iter().flat_map(|it| &it.columns);
            columns.any(|it| it.id == column && allowed_classes(&it.declared_type).contains(&class))
        });
        self.allowed.retain(|it| (it.0, it.1) == (key.0, key.1));
        self.allowed.extend(is_allowed.then_some(key));
        is_allowed
    }
}
