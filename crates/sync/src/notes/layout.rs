//! A table's columns and keys, as a copy has them.

use rusqlite::{Connection, Result, Row};
use tidewater_schema::sql::affinity::Affinity;

pub struct Layout {
    pub columns: Vec<Column>,
    /// In alphabetical order, as clients differ in theirs.
    pub primary_key: Vec<String>,
    pub key_is_rowid: bool,
    /// The columns and collations of each unique key, unless it is partial or has an expression.
    pub unique_keys: Vec<Vec<(String, String)>>,
}

pub struct Column {
    pub name: String,
    pub default: Option<String>,
    pub is_text: bool,
    pub is_required: bool,
}

impl Layout {
    pub fn read(copy: &Connection, table: &str) -> Result<Self> {
        let columns = "SELECT name, dflt_value, type, \"notnull\" FROM temp.pragma_table_info(?)";
        let columns = rows(copy, columns, table, |row| {
            let is_text = Affinity::of(&row.get::<_, String>(2)?, false) == Affinity::Text;
            Ok(Column {
                name: row.get(0)?,
                default: row.get(1)?,
                is_text,
                is_required: row.get(3)?,
            })
        })?;
        let key = "SELECT name FROM temp.pragma_table_info(?) WHERE pk ORDER BY lower(name)";
        let primary_key: Vec<String> = rows(copy, key, table, |row| row.get(0))?;
        let indexes = "SELECT name, origin = 'pk' FROM temp.pragma_index_list(?)
                       WHERE \"unique\" AND NOT partial";
        let indexes: Vec<(String, bool)> = rows(copy, indexes, table, |row| row.try_into())?;
        let mut unique_keys = Vec::new();
        for (index, _) in &indexes {
            let parts = "SELECT name, coll FROM temp.pragma_index_xinfo(?) WHERE key";
            let parts: Vec<(Option<String>, String)> =
                rows(copy, parts, index, |row| row.try_into())?;
            let parts = parts.into_iter().map(|(name, collation)| Some((name?, collation)));
            unique_keys.extend(parts.collect::<Option<Vec<_>>>());
        }
        let key_is_rowid = !primary_key.is_empty() && !indexes.iter().any(|it| it.1);
        unique_keys.extend(key_is_rowid.then(|| vec![(primary_key[0].clone(), "BINARY".into())]));
        Ok(Self { columns, primary_key, key_is_rowid, unique_keys })
    }
}

pub fn rows<T>(
    copy: &Connection,
    sql: &str,
    argument: &str,
    read: impl FnMut(&Row<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    copy.prepare(sql)?.query_map([argument], read)?.collect()
}
