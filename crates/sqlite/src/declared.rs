//! What `PRAGMA table_info`, `table_xinfo` and `table_list` describe in place of a connection's own tables.

use crate::clients::HIDDEN;
use crate::sys::*;
use rusqlite::{Connection, ErrorCode};
use std::cell::Cell;
use std::ffi::CString;
use std::sync::Arc;

// SAFETY: nothing else uses the name.
const DECLARED: Attachment<Declared> = unsafe { Attachment::named(c"tidewater_declared") };

thread_local! {
    static IS_FOR_CLIENT: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Debug)]
pub struct Declarations(Arc<Declared>);

#[derive(Debug)]
struct Declared {
    all: Vec<Declaration>,
    /// Other versions' tables that are stored under their own names.
    unlisted: Vec<String>,
}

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
        unlisted: Vec<String>,
    ) -> Self {
        let all = tables.map(|it| (false, it)).chain(views.map(|it| (true, it)));
        let all = all.map(|(is_view, (name, sql))| Declaration {
            name: name.as_str().into(),
            sql: CString::new(sql.as_str()).unwrap_or_default(),
            is_view,
        });
        Self(Arc::new(Declared { all: all.collect(), unlisted }))
    }
}

/// With `None`, the connection describes its own tables again.
pub fn declare(
    connection: &Connection,
    declarations: Option<&Declarations>,
) -> rusqlite::Result<()> {
    DECLARED.set(Db::of(connection), declarations.map(|it| it.0.clone()))
}

/// Runs `work`, in which `table_list` leaves out what the client's version lacks. Our own SQL needs it all.
pub fn for_client<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_FOR_CLIENT.set(self.0);
        }
    }
    let _restore = Restore(IS_FOR_CLIENT.replace(true));
    work()
}

/// How many columns `table_list` gives a table, or -1 if it leaves the table out.
#[unsafe(export_name = "twListedColumns")]
extern "C" fn listed_columns(db: Db, table: Table) -> i32 {
    if !IS_FOR_CLIENT.get() || db.is_loading() {
        return table.columns().len();
    }
    let name = table.name().unwrap_or_default();
    if name.starts_with(HIDDEN)
        || DECLARED.get(db).is_some_and(|it| it.unlisted.iter().any(|it| name.is_name(&**it)))
    {
        return -1;
    }
    table.columns().iter().filter(|it| !it.name().starts_with(HIDDEN)).count() as i32
}

/// The table or view that the pragmas describe.
#[unsafe(export_name = "twAsDeclared")]
extern "C" fn as_declared(parse: Parse, table: Option<Table>) -> Option<Table> {
    let name = table.filter(|it| it.kind() != TABTYP_VTAB).and_then(Table::name);
    let (Some(name), Some(declared)) = (name, DECLARED.get(parse.db())) else { return table };
    let made = make(parse, &declared.all, name);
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
