//! A database's own schema as a client of an older version names things.

use super::OwnRows;
use crate::text::{Entry, Row};
use tidewater_model::schema::{ObjectKind, Schema};

/// `own`, whose views are in the names of `newest`, with those in the names of `older`.
pub fn own_views_for(older: &Schema, newest: &Schema, own: &Schema) -> rusqlite::Result<Schema> {
    let mut own = own.clone();
    let mut views = Vec::from_iter(own.objects.iter_mut().filter(|it| it.kind == ObjectKind::View));
    let row = |kind: &str, name: &String, sql: &String| Row {
        rowid: None,
        kind: kind.into(),
        name: name.clone(),
        table_name: name.clone(),
        root_page: 0,
        sql: Some(sql.clone()),
    };
    let mut rows = Vec::from_iter(views.iter().map(|it| row("view", &it.name, &it.sql)));
    rows.extend(own.tables.iter().map(|it| row("table", &it.name, &it.sql)));
    let modules = newest.objects.iter().filter(|it| it.kind == ObjectKind::VirtualTable);
    let modules = modules.map(|it| it.sql.clone()).collect();
    OwnRows { own: rows.iter_mut().collect(), modules }
        .follow(&entries(newest), &entries(older))?;
    views.iter_mut().zip(rows).for_each(|(view, row)| view.sql = row.sql.unwrap_or_default());
    Ok(own)
}

fn entries(schema: &Schema) -> Vec<Entry> {
    let entry = |kind, name: &String, sql: &String| Entry {
        kind,
        name: name.clone(),
        table_name: name.clone(),
        sql: sql.clone(),
        table: None,
        columns: Vec::new(),
    };
    let tables = schema.tables.iter().map(|it| Entry {
        table: Some(it.id),
        columns: it.columns.iter().map(|it| (it.id, it.name.clone())).collect(),
        ..entry("table", &it.name, &it.sql)
    });
    let views = schema.objects.iter().filter(|it| it.kind == ObjectKind::View);
    tables.chain(views.map(|it| entry("view", &it.name, &it.sql))).collect()
}
