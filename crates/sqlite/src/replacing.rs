//! Has a client's `REPLACE` of a row do to what the client can't see as its `UPDATE` would.
//!
//! SQLite deletes the row and inserts another. So foreign keys would take its children in newer tables,
//! and the triggers that keep a newer column or table up would take it for a new row. A lens says what
//! each trigger is to do instead, by the [marks](OnReplace) in their names. A table with no trigger named
//! [`SAVES`] keeps SQLite's behaviour.

use crate::clients::HIDDEN;
use crate::converted_rows::{UNCONVERTED, read_into, row_for};
use crate::keeping::{NewRow, replace_nulls, replaces};
use crate::retyped::goes_by_newest;
use crate::sys::*;
use std::iter::successors;

/// Begins the name of an insert's trigger that nothing fires. It makes SQLite look for the others.
pub const SAVES: &str = "__hidden__on__saves";

/// Begins the name of an update's trigger that only a `REPLACE` fires, before it deletes the row.
pub const BEFORE_REPLACE: &str = "__hidden__on__before_replace";

/// What an `AFTER` trigger does when an insert replaces a row. That is a *save* if the primary key stays.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OnReplace {
    /// An update's trigger that computes the row's hidden columns. Any replacement fires it.
    Derives,
    /// An update's trigger that a save fires.
    TakesSaves,
    /// An insert's trigger that a save doesn't fire.
    SkipsSaves,
    /// Any other insert's trigger that writes only what the client can't see.
    IsUnseen,
}

impl OnReplace {
    /// It ends the trigger's name.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Derives => "__hidden__derives",
            Self::TakesSaves => "__hidden__takes_saves",
            Self::SkipsSaves => "__hidden__skips_saves",
            Self::IsUnseen => "__hidden__is_unseen",
        }
    }

    fn of(name: Option<Text>) -> Option<Self> {
        let all = [Self::Derives, Self::TakesSaves, Self::SkipsSaves, Self::IsUnseen];
        name.and_then(|name| {
            all.into_iter().find(|it| name.bytes().ends_with(it.mark().as_bytes()))
        })
    }
}

/// The registers of an insert that may replace a row: two flags, and then `OLD` and `NEW` as an update has them.
#[derive(Clone, Copy)]
struct Replacement {
    has_replaced: i32,
    is_save: i32,
    old: NewRow,
    new: NewRow,
}

impl Replacement {
    fn at(parse: Parse, table: Table, first: i32) -> Self {
        let [old, new] = [0, width(table)].map(|it| NewRow { parse, table, rowid: first + 2 + it });
        Self { has_replaced: first, is_save: first + 1, old, new }
    }

    /// That of the insert which is being compiled.
    fn of(parse: Parse, table: Table) -> Option<Self> {
        (parse.replacement() != 0).then(|| Self::at(parse, table, parse.replacement()))
    }

    fn take_new_row(self, rowid: i32) {
        self.new.parse.vdbe().add(OP_Copy, [rowid, self.new.rowid, width(self.new.table) - 1]);
    }

    fn jump_if_changed(self, column: i32, to: i32) {
        let v = self.new.parse.vdbe();
        v.add(OP_Ne, [self.old.register(column), to, self.new.register(column)]);
        v.set_p5(SQLITE_NULLEQ);
    }

    /// Runs `code` if an update that set only the changed columns would fire the trigger.
    fn if_listed_column_changed(self, trigger: Trigger, code: impl FnOnce()) {
        let (parse, v) = (self.new.parse, self.new.parse.vdbe());
        let (changed, done) = (parse.new_label(), parse.new_label());
        for (place, column) in self.new.table.columns().numbered() {
            let names = |id: Id| id.name().is_some_and(|it| it.is_name(column.name().bytes()));
            if trigger.columns().is_none_or(|list| list.ids().iter().any(names)) {
                self.jump_if_changed(place, changed);
            }
        }
        v.goto(done);
        v.place_label(changed);
        code();
        v.place_label(done);
    }
}

fn width(table: Table) -> i32 {
    1 + table.columns().len()
}

fn primary_key(table: Table) -> impl Iterator<Item = i32> {
    let declared = table.primary_key().into_iter().flat_map(Index::key_columns).map(|it| it.1);
    declared.chain(table.primary_key().is_none().then_some(XN_ROWID))
}

fn named(first: Option<Trigger>, prefix: &'static str) -> impl Iterator<Item = Trigger> {
    let all = successors(first, |it| it.next());
    all.filter(move |it| it.name().is_some_and(|name| name.starts_with(prefix)))
}

/// Gives the conflict policy for a trigger's statement, and notes whether that is a `REPLACE` which it only
/// inherits. An import's inserts say `OR ABORT` for their own rows alone.
#[unsafe(export_name = "twStepPolicy")]
extern "C" fn step_policy(parse: Parse, inherited: u8, own: u8) -> u8 {
    let is_own = inherited == OE_Default || parse.db().passes_back();
    parse.inherits_replace_mut().set(!is_own && inherited == OE_Replace && own != OE_Replace);
    if is_own { own } else { inherited }
}

/// Whether the conflict policy is one that a table's trigger states itself.
pub fn is_triggers_own_policy(parse: Parse) -> bool {
    goes_by_newest(parse) && !parse.inherits_replace()
}

/// Comes before an insert's constraints are tested, and reads the row that it will replace.
#[unsafe(export_name = "twStartReplacing")]
extern "C" fn start_replacing(
    parse: Parse,
    table: Table,
    triggers: Option<Trigger>,
    keeps_columns: bool,
    cursor: i32,
    first_index_cursor: i32,
    rowid: i32,
    gives_rowid: bool,
    on_error: u8,
    upsert: Option<Upsert>,
    next_row: i32,
) {
    let policies = table.indexes().filter(|it| it.is_unique()).map(Index::on_conflict);
    if named(triggers, SAVES).next().is_none()
        || parse.db().is_loading()
        || is_triggers_own_policy(parse) && !keeps_columns
        || !policies.chain([table.on_rowid_conflict()]).any(|it| replaces(on_error, it))
    {
        return;
    }
    parse.replacement_mut().set(parse.new_registers(2 + 2 * width(table)));
    parse.may_write_many_rows();
    let (v, it) = (parse.vdbe(), Replacement::at(parse, table, parse.replacement()));
    let (found, done) = (parse.new_label(), parse.new_label());
    v.add(OP_Integer, [0, it.has_replaced]);
    v.add(OP_Integer, [0, it.is_save]);
    replace_nulls(parse, table, rowid, on_error);
    let row = NewRow { parse, table, rowid };
    row.seek_replaced([cursor, first_index_cursor], gives_rowid || keeps_columns, on_error, found);
    v.goto(done);

    v.place_label(found);
    v.add(OP_Integer, [1, it.has_replaced]);
    it.take_new_row(rowid);
    v.add(OP_Copy, [rowid, it.old.rowid, width(table) - 1]);
    if !table.flags().has(TF_WithoutRowid) {
        v.add(OP_Rowid, [cursor, it.old.rowid]);
    }
    for column in (0..table.columns().len()).filter(|it| !table.is_rowid(*it)) {
        v.read_column(table, cursor, column, it.old.register(column));
    }
    // An upsert may yet update the row instead.
    for guard in named(triggers, BEFORE_REPLACE).filter(|_| upsert.is_none()) {
        parse.code_trigger(guard, table, it.old.rowid, OE_Default, next_row);
    }
    // With these, SQLite has told the triggers that the row was deleted.
    if !parse.db().flags().has(SQLITE_RecTriggers) {
        primary_key(table).for_each(|column| it.jump_if_changed(column, done));
        v.add(OP_Integer, [1, it.is_save]);
    }
    v.place_label(done);
}

/// Codes a foreign key's action for a parent that is deleted, and says whether it has. A key that the
/// client lacks takes no action if the new row has the same values in it, and so is the children's parent.
#[unsafe(export_name = "twSpareChildren")]
extern "C" fn spare_children(
    parse: Parse,
    table: Table,
    key: ForeignKey,
    action: Trigger,
    deleted_rowid: i32,
) -> bool {
    let column = key.child().columns().get(key.first_child_column());
    let is_hidden = column.is_some_and(|it| it.name().starts_with(HIDDEN));
    let Some(it) = Replacement::of(parse, table).filter(|_| is_hidden) else { return false };
    let it = Replacement { old: NewRow { rowid: deleted_rowid, ..it.old }, ..it };
    let (v, acts, done) = (parse.vdbe(), parse.new_label(), parse.new_label());
    v.add(OP_IfNot, [it.has_replaced, acts]);
    let mut implied = primary_key(table);
    for name in key.parent_columns() {
        match name.map_or_else(|| implied.next(), |it| Some(table.column_named(it)?.0)) {
            Some(column) => it.jump_if_changed(column, acts),
            None => v.goto(acts),
        }
    }
    v.goto(done);
    v.place_label(acts);
    parse.code_trigger(action, table, deleted_rowid, OE_Abort, 0);
    v.place_label(done);
    true
}

/// Comes once the row is stored, and fires the update's triggers. It returns the `rows` for the insert's
/// triggers, in which `NEW` has what those have derived.
#[unsafe(export_name = "twFinishReplacing")]
extern "C" fn finish_replacing(
    parse: Parse,
    table: Table,
    triggers: Option<Trigger>,
    rows: i32,
) -> i32 {
    let Some(it) = Replacement::of(parse, table) else { return rows };
    let (v, done) = (parse.vdbe(), parse.new_label());
    it.take_new_row(rows + width(table));
    v.add(OP_IfNot, [it.has_replaced, done]);
    // A trigger may look for its row by the key in `OLD`.
    for column in primary_key(table).chain([XN_ROWID]) {
        v.add(OP_Copy, [it.new.register(column), it.old.register(column)]);
    }
    // A `RAISE(IGNORE)` ends the update's triggers, and not the insert's.
    let (mut state, updated) = (UNCONVERTED, parse.new_label());
    for trigger in successors(triggers, |it| it.next()) {
        let flag = match OnReplace::of(trigger.name()) {
            Some(OnReplace::Derives) => it.has_replaced,
            Some(OnReplace::TakesSaves) => it.is_save,
            _ => continue,
        };
        let rows = row_for(parse, trigger, table, it.old.rowid, true, &mut state);
        let fire = || parse.code_trigger(trigger, table, rows, OE_Default, updated);
        let converted = Replacement::at(parse, table, rows - 2);
        v.jump_over(OP_IfNot, [flag], || converted.if_listed_column_changed(trigger, fire));
    }
    v.place_label(updated);
    read_into(it.new);
    v.place_label(done);
    it.old.rowid
}

/// Codes one of an insert's triggers, if it has a mark, and says whether it has. A row that replaces none
/// is as any other new row, so the trigger doesn't inherit the `REPLACE` for it.
#[unsafe(export_name = "twFireUnseen")]
extern "C" fn fire_unseen(
    parse: Parse,
    trigger: Trigger,
    table: Table,
    rows: i32,
    on_error: u8,
    next_row: i32,
) -> bool {
    let mark = OnReplace::of(trigger.name());
    let is_inserts = matches!(mark, Some(OnReplace::SkipsSaves | OnReplace::IsUnseen));
    let Some(it) = Replacement::of(parse, table).filter(|_| is_inserts) else { return false };
    let (v, done) = (parse.vdbe(), parse.new_label());
    if mark == Some(OnReplace::SkipsSaves) {
        v.add(OP_If, [it.is_save, done]);
    }
    if on_error == OE_Replace {
        v.jump_over(OP_If, [it.has_replaced], || {
            parse.code_trigger(trigger, table, rows, OE_Default, next_row);
            v.goto(done);
        });
    }
    parse.code_trigger(trigger, table, rows, on_error, next_row);
    v.place_label(done);
    true
}
