//! Keeps a new parent row from adopting orphans that were stored before its transaction. SQLite counts
//! the keys that a transaction breaks, so a child that turns up while that count is zero is one of those.

use crate::sys::*;
use rusqlite::Connection;
use std::sync::Arc;

// SAFETY: nothing else uses the name.
const GUARDED: Attachment<Vec<String>> = unsafe { Attachment::named(c"tidewater_parents") };

/// In statements that are prepared from now on, foreign keys refuse a row of one of these tables whose
/// key has children that were orphans before its transaction.
pub fn guard_parents(connection: &Connection, tables: &[String]) -> rusqlite::Result<()> {
    GUARDED.set(Db::of(connection), (!tables.is_empty()).then(|| Arc::new(tables.to_vec())))
}

#[unsafe(export_name = "twGuardsParent")]
extern "C" fn guards_parent(db: Db, key: ForeignKey) -> bool {
    let parent = key.parent_name();
    GUARDED.get(db).is_some_and(|all| all.iter().any(|it| parent.is_name(it)))
        && !key.child().name().is_some_and(|child| parent.is_name(child))
}

/// The code runs for each child of a new parent key.
#[unsafe(export_name = "twRefuseAdoption")]
extern "C" fn refuse_adoption(parse: Parse, key: ForeignKey) {
    let v = parse.vdbe();
    v.add(OP_FkIfZero, [key.deferred().into(), v.next_address() + 2]);
    v.jump_over(OP_Goto, [], || {
        parse.code_foreign_key_failure(&[
            b"FOREIGN KEY constraint failed: this row of ",
            key.parent_name().bytes(),
            b" would inherit rows of ",
            key.child().name().unwrap_or_default().bytes(),
            b" that belonged to a dropped table: delete or change those that \
              PRAGMA foreign_key_check lists",
        ]);
    });
}
