//! Has a client's `REPLACE` of a row do to what the client can't see as its `UPDATE` would.
//!
//! SQLite deletes the row and inserts another. So foreign keys would take its children in newer tables,
//! and the triggers that keep a newer column or table up would take it for a new row. A lens says what
//! each trigger is to do instead, by the [marks](OnReplace) in their names. A table with no trigger named
//! [`SAVES`] keeps SQLite's behaviour.

use crate::clients::{FORMER_TRIGGER, HIDDEN, STEPWISE_TRIGGER};
use crate::converted_rows::{UNCONVERTED, read_into, row_for};
use crate::keeping::{NewRow, replace_nulls, replaces};
use crate::retyped::goes_by_newest;
use crate::sys::*;
use std::iter::successors;

/// Begins the name of an insert's trigger that nothing fires. It makes SQLite look for the others.
pub const SAVES: &str = "__hidden__on__saves";

/// Begins the name of an update's trigger that only a `REPLACE` fires, before it deletes the row.
pub const BEFORE_REPLACE: &str = "__hidden__on__before_replace";

/// Likewise, but it also fires for each further row that the `REPLACE` deletes, and beside an upsert clause. It
/// reads only the columns that it lists, which must be in the parent keys of foreign keys.
pub const BEFORE_DELETE: &str = "__hidden__on__before_delete";

/// Is in the name of a trigger whose own `REPLACE` deletes a row's children, as in SQLite.
pub const REFILLS: &str = "__hidden__refills";

/// Ends the name of a table's [`SAVES`] if, with `recursive_triggers` on, some delete's trigger would take away what
/// the client can't see, and can't be left out. All its triggers then see a delete and an insert.
pub const UNLESS_RECURSIVE: &str = "_unless_recursive";

/// Is in the name of a trigger that writes something which the client can't see.
pub const WRITES_UNSEEN: &str = "__hidden__writes_unseen";

/// Follows the name of a trigger in that of a part of it, which only a `REPLACE` fires.
pub const PART: &str = "__hidden__part";

/// The name of a trigger that nothing fires, and that stands for a foreign key which the client lacks. `names` are
/// those of its parent, of its child and of the child's columns.
pub fn sparing(names: impl Iterator<Item = String>) -> String {
    names.fold("__hidden__on__spares".into(), |all, name| all + " " + &name)
}

/// What a trigger does when an insert replaces a row. That is a *save* if the primary key stays.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OnReplace {
    /// An update's trigger that computes the row's hidden columns. Any replacement fires it.
    Derives,
    /// An update's trigger that a save fires.
    TakesSaves,
    /// An insert's or a delete's trigger that no replacement fires. Any [`PART`] of it fires instead.
    Skips,
    /// Likewise, but only for a save.
    SkipsSaves,
    /// Any other insert's trigger that writes only what the client can't see.
    IsUnseen,
    /// A delete's trigger that any replacement fires.
    Clears,
    /// A delete's trigger that a replacement fires unless it is a save.
    ClearsMoved,
}

impl OnReplace {
    /// It ends the trigger's name.
    pub fn mark(self) -> &'static str {
        match self {
            Self::Derives => "__hidden__derives",
            Self::TakesSaves => "__hidden__takes_saves",
            Self::Skips => "__hidden__skips",
            Self::SkipsSaves => "__hidden__skips_saves",
            Self::IsUnseen => "__hidden__is_unseen",
            Self::Clears => "__hidden__clears",
            Self::ClearsMoved => "__hidden__clears_moved",
        }
    }

    fn of(name: Option<Text>) -> Option<Self> {
        use OnReplace::*;
        let all = [Derives, TakesSaves, Skips, SkipsSaves, IsUnseen, Clears, ClearsMoved];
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

    /// That of the insert which is being compiled, if its triggers go by their marks.
    fn of(parse: Parse, table: Table) -> Option<Self> {
        Self::sparing_children(parse, table).filter(|_| parse.replacement() > 0)
    }

    /// Also that of a trigger's own `REPLACE`, which is noted as a negative number.
    fn sparing_children(parse: Parse, table: Table) -> Option<Self> {
        (parse.replacement() != 0).then(|| Self::at(parse, table, parse.replacement().abs()))
    }

    /// Fires a [`BEFORE_DELETE`] trigger for a row of which SQLite has read only the parent keys.
    fn guard(self, trigger: Trigger) {
        let NewRow { parse, table, .. } = self.new;
        let (v, rows) =
            (parse.vdbe(), Self::at(parse, table, parse.new_registers(2 + 2 * width(table))));
        for row in [rows.old, rows.new] {
            v.add(OP_Copy, [self.new.rowid, row.rowid, width(table) - 1]);
        }
        for (place, _) in table.columns().numbered().filter(|it| lists(trigger, it.1)) {
            v.add(OP_Copy, [self.old.register(place), rows.old.register(place)]);
        }
        parse.code_trigger(trigger, table, rows.old.rowid, OE_Default, 0);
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
            if lists(trigger, column) {
                self.jump_if_changed(place, changed);
            }
        }
        v.goto(done);
        v.place_label(changed);
        code();
        v.place_label(done);
    }
}

fn lists(trigger: Trigger, column: Column) -> bool {
    let names = |id: Id| id.name().is_some_and(|it| it.is_name(column.name().bytes()));
    trigger.columns().is_none_or(|list| list.ids().iter().any(names))
}

fn has_mark(name: Option<Text>, mark: &str) -> bool {
    name.is_some_and(|it| it.bytes().windows(mark.len()).any(|it| it == mark.as_bytes()))
}

/// Whether a statement must leave a trigger alone. No statement of a client fires a [`PART`]. And where a part
/// completes the row that a `REPLACE` has written, that is no further write for the table's declared triggers.
pub fn is_left_to_replace(parse: Parse, trigger: Trigger) -> bool {
    let tables = || parse.trigger_table()?.name().zip(trigger.table_name());
    let completes_row = has_mark(parse.trigger_name(), PART)
        && matches!(
            OnReplace::of(parse.trigger_name()),
            Some(OnReplace::Derives | OnReplace::TakesSaves)
        )
        && tables().is_some_and(|(one, other)| one.is_name(other.bytes()));
    if has_mark(trigger.name(), PART) {
        return !(completes_row && OnReplace::of(trigger.name()) == Some(OnReplace::Derives));
    }
    let is_declared = |it: Text| it.starts_with(FORMER_TRIGGER) || !it.starts_with(HIDDEN);
    completes_row
        && trigger.name().is_some_and(|it| is_declared(it) && !it.starts_with(STEPWISE_TRIGGER))
}

/// Whether all of a table's triggers take a replacement for a delete and an insert.
fn is_told_of_deletes(parse: Parse, table: Table) -> bool {
    parse.db().flags().has(SQLITE_RecTriggers)
        && named(table.first_trigger(), SAVES).any(|it| has_mark(it.name(), UNLESS_RECURSIVE))
}

fn is_unknown_to_client(table: Table, key: ForeignKey) -> bool {
    let columns = key.child_columns().map(|it| key.child().columns().get(it).map(Column::name));
    let names = [table.name(), key.child().name()].into_iter().chain(columns);
    let names =
        Vec::from_iter(names.flatten().map(|it| String::from_utf8_lossy(it.bytes()).into_owned()));
    let is_hidden = names.get(2).is_some_and(|it| it.starts_with(HIDDEN));
    let marker = sparing(names.into_iter());
    is_hidden
        || named(table.first_trigger(), "")
            .any(|it| it.name().is_some_and(|it| it.is_name(&marker)))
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
/// inherits. An import's inserts say `OR ABORT` for their own rows alone. A client's `OR IGNORE` or `OR FAIL` must
/// not keep its row and leave out what a trigger makes of that.
#[unsafe(export_name = "twStepPolicy")]
extern "C" fn step_policy(parse: Parse, inherited: u8, own: u8) -> u8 {
    let would_part =
        [OE_Ignore, OE_Fail].contains(&inherited) && has_mark(parse.trigger_name(), WRITES_UNSEEN);
    let is_own = inherited == OE_Default || would_part || parse.db().passes_back();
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
    let is_own = is_triggers_own_policy(parse) && !keeps_columns;
    if named(triggers, SAVES).next().is_none()
        || parse.db().is_loading()
        || is_own && has_mark(parse.trigger_name(), REFILLS)
        || !policies.chain([table.on_rowid_conflict()]).any(|it| replaces(on_error, it))
    {
        return;
    }
    let first = parse.new_registers(2 + 2 * width(table));
    parse.replacement_mut().set(if is_own { -first } else { first });
    parse.may_write_many_rows();
    let (v, it) = (parse.vdbe(), Replacement::at(parse, table, first));
    let (found, done) = (parse.new_label(), parse.new_label());
    v.add(OP_Integer, [0, it.has_replaced]);
    v.add(OP_Integer, [0, it.is_save]);
    replace_nulls(parse, table, rowid, on_error);
    let row = NewRow { parse, table, rowid };
    row.seek_replaced([cursor, first_index_cursor], gives_rowid || keeps_columns, on_error, found);
    it.take_new_row(rowid);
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
    let guards = named(triggers, BEFORE_REPLACE).chain(named(triggers, BEFORE_DELETE));
    for guard in guards.filter(|_| upsert.is_none()) {
        parse.code_trigger(guard, table, it.old.rowid, OE_Default, next_row);
    }
    if !is_told_of_deletes(parse, table) {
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
    let replacement = Replacement::sparing_children(parse, table);
    let Some(it) = replacement.filter(|_| is_unknown_to_client(table, key)) else { return false };
    let it = Replacement { old: NewRow { rowid: deleted_rowid, ..it.old }, ..it };
    let (v, acts, done) = (parse.vdbe(), parse.new_label(), parse.new_label());
    named(table.first_trigger(), BEFORE_DELETE).for_each(|guard| it.guard(guard));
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
    let all = || successors(triggers, |it| it.next());
    for trigger in all().filter(|_| !is_told_of_deletes(parse, table)) {
        let mark = OnReplace::of(trigger.name());
        if let Some(OnReplace::Clears | OnReplace::ClearsMoved) = mark {
            let cleared = parse.new_label();
            if mark == Some(OnReplace::ClearsMoved) {
                v.add(OP_If, [it.is_save, cleared]);
            }
            parse.code_trigger(trigger, table, it.old.rowid, OE_Default, cleared);
            v.place_label(cleared);
        }
    }
    // A trigger may look for its row by the key in `OLD`.
    for column in primary_key(table).chain([XN_ROWID]) {
        v.add(OP_Copy, [it.new.register(column), it.old.register(column)]);
    }
    // The other triggers get the row as those that derive its columns have left it.
    for (mark, flag) in [(OnReplace::Derives, it.has_replaced), (OnReplace::TakesSaves, it.is_save)]
    {
        // A `RAISE(IGNORE)` ends the update's triggers, and not the insert's.
        let (mut state, updated) = (UNCONVERTED, parse.new_label());
        for trigger in all().filter(|it| OnReplace::of(it.name()) == Some(mark)) {
            let rows = row_for(parse, trigger, table, it.old.rowid, true, &mut state);
            let fire = || parse.code_trigger(trigger, table, rows, OE_Default, updated);
            let converted = Replacement::at(parse, table, rows - 2);
            v.jump_over(OP_IfNot, [flag], || converted.if_listed_column_changed(trigger, fire));
        }
        v.place_label(updated);
        read_into(it.new);
    }
    v.place_label(done);
    it.old.rowid
}

/// Codes a trigger for the insert or for a row that it deletes, if that has a mark, and says whether it has. A row that replaces none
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
    let Some((it, mark)) = Replacement::of(parse, table).zip(OnReplace::of(trigger.name())) else {
        return false;
    };
    let is_delete = trigger.event() == TK_DELETE;
    if trigger.event() == TK_UPDATE || is_delete && is_told_of_deletes(parse, table) {
        return false;
    }
    let v = parse.vdbe();
    if is_delete {
        // The marks are for the row that the new one takes after. Any other is simply deleted.
        let fire = || parse.code_trigger(trigger, table, rows, on_error, next_row);
        if table.flags().has(TF_WithoutRowid) {
            // The lens has each marked trigger read the key, so SQLite has loaded that.
            let both = Replacement { new: NewRow { rowid: rows, ..it.old }, ..it };
            let (is_other, done) = (parse.new_label(), parse.new_label());
            primary_key(table).for_each(|column| both.jump_if_changed(column, is_other));
            v.goto(done);
            v.place_label(is_other);
            fire();
            v.place_label(done);
        } else {
            v.jump_over(OP_Eq, [rows, 0, it.old.rowid], fire);
        }
        return true;
    }
    let done = parse.new_label();
    if mark != OnReplace::IsUnseen {
        let is_its_part = |part: &Trigger| {
            let names = part.name().zip(trigger.name());
            names.is_some_and(|(part, whole)| {
                part.bytes().strip_suffix(PART.as_bytes()) == Some(whole.bytes())
            })
        };
        let flag = if mark == OnReplace::Skips { it.has_replaced } else { it.is_save };
        v.jump_over(OP_IfNot, [flag], || {
            let parts = named(table.first_trigger(), "").filter(is_its_part);
            parts.for_each(|part| parse.code_trigger(part, table, rows, on_error, next_row));
            v.goto(done);
        });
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
