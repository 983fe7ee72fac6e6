//! The marks by which a schema gives an older client the collations and unique keys that its version
//! declared, and the hooks that read them. Those for keys are in `client_keys.rs`.

use crate::retyped::goes_by_newest;
use crate::sys::*;
use std::ffi::CStr;

/// Begins the names of what a client's version doesn't have.
pub const HIDDEN: &str = "__hidden__";

/// Begins the name of an index that stands for a unique key which a release has taken away. Where it
/// is declared `UNIQUE`, it finds the conflicts of inserts that say what to do about one, and
/// constrains nothing.
pub const FORMER_KEY: &str = "__hidden__former_";

/// Begins the name of a trigger that a release has taken away, and that an older client keeps.
pub const FORMER_TRIGGER: &str = "__hidden__former_trigger";

/// Begins the name of a trigger that passes a write on to another column of its row, which the client's version
/// lacks. Its update fires no declared trigger, unless that has such a name too, or is stepwise.
pub const CONVERTING_TRIGGER: &str = "__hidden__former_trigger_converting";

/// Begins the name of a declared trigger that a [converting](CONVERTING_TRIGGER) one does fire.
pub const STEPWISE_TRIGGER: &str = "__hidden__former_trigger_stepwise";

/// Is in the name of a former trigger that only keeps a dropped table or column up for older clients. No other
/// fires for an [import](crate::load_passing_back).
pub const PASSING_BACK: &str = "__hidden__former_trigger_back";

/// Begins the name of a trigger on one of the newest version's views, which the client's version lacks.
pub const VIEWS_TRIGGER: &str = "__hidden__trigger";

/// Begins the name of an index by which a parent finds the children in a dropped column.
pub const CHILDREN: &str = "__hidden__children_";

/// Ends the name of a constraint, or the statement of an index, that is a unique key which the
/// client's version lacks. A conflict in it fails a `REPLACE`, or an upsert that names no target.
pub const NEWER_KEY: &str = "/*__hidden__newer*/";

const COLLATIONS: [&CStr; 3] = [c"BINARY", c"NOCASE", c"RTRIM"];

/// A clause that has the client's statements compare a column by this collation. Its indexes,
/// constraints and triggers keep the column's own.
pub fn collating_for_client(collation: &str) -> String {
    format!("COLLATE {HIDDEN}{collation}")
}

/// What a statement says to do about a conflict, if that isn't to fail.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum OnConflict {
    /// It leaves that to the key.
    Unsaid = b'u',
    /// `OR IGNORE`, or `DO NOTHING` for every key.
    Skip = b's',
    /// `REPLACE`, or any other upsert.
    Overwrite = b'o',
}

const ONLY_ON: &str = "__hidden__on_";

/// Begins the name of a `BEFORE` trigger that only a client's own statements of these kinds fire.
pub fn only_on(kinds: &[OnConflict]) -> String {
    format!("{ONLY_ON}{}_", String::from_iter(kinds.iter().map(|it| char::from(*it as u8))))
}

/// Whether a statement fires a trigger, as far as [`only_on`], [`CONVERTING_TRIGGER`] and [`PASSING_BACK`] have a say.
#[unsafe(export_name = "twFires")]
extern "C" fn fires(parse: Parse, trigger: Trigger, on_error: u8) -> bool {
    if crate::replacing::is_left_to_replace(parse, trigger) {
        return false;
    }
    if parse.db().passes_back() {
        let mark = PASSING_BACK.as_bytes();
        return trigger
            .name()
            .is_some_and(|it| it.bytes().windows(mark.len()).any(|it| it == mark));
    }
    if let Some(name) = trigger.name()
        && parse.trigger_name().is_some_and(|it| it.starts_with(CONVERTING_TRIGGER))
        && (name.starts_with(FORMER_TRIGGER) || !name.starts_with(HIDDEN))
    {
        return name.starts_with(CONVERTING_TRIGGER) || name.starts_with(STEPWISE_TRIGGER);
    }
    let Some(kinds) = trigger.name().and_then(|it| it.strip_prefix(ONLY_ON)) else { return true };
    let said = match parse.upsert() {
        _ if goes_by_newest(parse) => return false,
        Some(upsert) if upsert.target().is_empty() && !upsert.does_update() => OnConflict::Skip,
        Some(_) => OnConflict::Overwrite,
        None if on_error == OE_Replace => OnConflict::Overwrite,
        None if on_error == OE_Ignore => OnConflict::Skip,
        None if on_error == OE_Default => OnConflict::Unsaid,
        None => return false,
    };
    kinds.bytes().iter().take_while(|it| **it != b'_').any(|it| *it == said as u8)
}

/// Whether `PRAGMA index_list` leaves an index out, as no version declared it.
#[unsafe(export_name = "twIsUnlisted")]
extern "C" fn is_unlisted(index: Index) -> bool {
    index.name().starts_with(FORMER_KEY) || index.name().starts_with(CHILDREN)
}

/// Whether pragmas leave a foreign key out, as the client's version lacks its column or its parent.
#[unsafe(export_name = "twIsHiddenKey")]
extern "C" fn is_hidden_key(key: ForeignKey) -> bool {
    let column = key.child().columns().get(key.first_child_column());
    column.is_some_and(|it| it.name().starts_with(HIDDEN))
        || crate::declared::is_for_client() && key.parent_name().starts_with(HIDDEN)
}

/// Says whether the name was a mark, and no collation of the stored column's. The column then has
/// its place in [`COLLATIONS`], counted from 1.
#[unsafe(export_name = "twTakeCollation")]
extern "C" fn take_collation(column: Column, name: Text) -> bool {
    let Some(marked) = name.strip_prefix(HIDDEN) else { return false };
    let Some(place) = COLLATIONS.iter().position(|it| *it == marked.as_c_str()) else {
        return false;
    };
    column.client_collation_mut().set(place as u8 + 1);
    true
}

/// Where all versions must agree, they go by the newest.
#[unsafe(export_name = "twCollationOf")]
extern "C" fn collation_of(parse: Parse, expr: Expr, column: Column) -> Option<Text> {
    let place = usize::from(column.client_collation()).checked_sub(1);
    match place.and_then(|place| COLLATIONS.get(place)) {
        // The columns in a table's or an index's own definition have no cursor.
        Some(name) if expr.cursor() >= 0 && !goes_by_newest(parse) => Some(Text::of(name)),
        _ => column.collation(),
    }
}

/// The planner would take a query's expression for the index's, which has another collation.
#[unsafe(export_name = "twHideFromPlanner")]
extern "C" fn hide_from_planner(index: Index) {
    let is_marked = |node: Expr| {
        node.op() == TK_COLUMN && node.column().is_some_and(|it| it.client_collation() != 0)
    };
    let mut all = index.condition().into_iter().chain(index.expressions().exprs());
    index.set_hidden_from_planner(all.any(|expr| expr.any_node(is_marked)));
}
