//! What `PRAGMA table_info` and `table_xinfo` describe in place of a connection's own tables.

use crate::sys::*;
use rusqlite::{Connection, ErrorCode};
use std::ffi::CString;
use std::sync::Arc;

// SAFETY: nothing else uses the name.
const DECLARED: Attachment<Vec<Declaration>> = unsafe { Attachment::named(c"tidewater_declared") };

#[derive(Clone, Debug)]
pub struct Declarations(Arc<Vec<Declaration>>);

#[derive(Debug)]
struct Declaration {
    name: Box<str>,
    sql: CString,
    is_view: bool,
}

impl Declarations {
    /// Each table's and view's name and SQL, which have no NUL, in an order in which they can be made.
    pub fn new<'a>(
        tables: impl Iterator<Item = (&'a String, &'a String)>,
        views: impl Iterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        let all = tables.map(|it| (false, it)).chain(views.map(|it| (true, it)));
        let all = all.map(|(is_view, (name, sql))| Declaration {
            name: name.as_str().into(),
            sql: CString::new(sql.as_str()).unwrap_or_default(),
            is_view,
        });
        Self(Arc::new(all.collect()))
    }
}

/// With `None`, the connection describes its own tables again.
pub fn declare(
    connection: &Connection,
    declarations: Option<&Declarations>,
) -> rusqlite::Result<()> {
    DECLARED.set(Db::of(connection), declarations.map(|it| it.0.clone()))
}

/// The table or view that the pragmas describe.
#[unsafe(export_name = "twAsDeclared")]
extern "C" fn as_declared(parse: Parse, table: Option<Table>) -> Option<Table> {
    let name = table.filter(|it| it.kind() != TABTYP_VTAB).and_then(Table::name);
    let (Some(name), Some(all)) = (name, DECLARED.get(parse.db())) else { return table };
    let made = make(parse, &all, name);
    if made.as_ref().is_err_and(|it| it.sqlite_error_code() == Some(ErrorCode::OutOfMemory)) {
        parse.db().run_out_of_memory();
    }
    made.ok().flatten().filter(|it| it.columns().len() > 0).or(table)
}

/// Makes it in a scratch database, which lasts as long as the parser.
fn make(parse: Parse, all: &[Declaration], name: Text) -> rusqlite::Result<Option<Table>> {
    let Some(own) = all.iter().find(|it| name.is_name(&*it.name)) else { return Ok(None) };
    let scratch = Db::scratch(parse)?;
    for needed in if own.is_view { all } else { std::slice::from_ref(own) } {
        scratch.execute(&needed.sql)?;
    }
    // A view has no columns until it is first read.
    let read = format!("SELECT * FROM \"{}\" LIMIT 0", own.name.replace('"', "\"\""));
    scratch.execute(&CString::new(read)?)?;
    Ok(scratch.table(name))
}
