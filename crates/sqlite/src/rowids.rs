//! SQLite keeps the rowids that a `DELETE` has chosen, or that an `OR` has met, in memory that nothing
//! bounds. On a connection that spills, only the first of them stay there. The rest go to a temporary
//! table, as a word of bits for each 32 neighbours. Rows are visited in the same order either way.
//!
//! This also tells and seeds the rowids that SQLite picks.

use crate::sys::*;
use rusqlite::{Connection, ffi};

const IN_MEMORY: i32 = 65536;

/// From now on, the rowids that a statement gathers go to a temporary file once they are many.
pub fn spill_rowids(connection: &Connection) {
    Db::of(connection).spills_rowids_mut().set(true);
}

/// SQLite picks rowids at random once a table has the largest. From now on a seed that isn't zero
/// decides them.
pub fn seed_rowids(connection: &Connection, seed: u64) {
    Db::of(connection).rowid_seed_mut().set(seed);
}

/// In the pre-update hook, the last rowid that SQLite picked for the table, or zero.
///
/// # Safety
///
/// The connection must be open, and in use by no other thread.
pub unsafe fn picked_rowid(db: *mut ffi::sqlite3) -> i64 {
    // SAFETY: the caller has promised it.
    unsafe { Db::from_raw(db) }.pre_update().map_or(0, |it| it.cursor().picked_rowid())
}

/// The next of a seeded connection's draws, by SplitMix64.
#[unsafe(export_name = "twSeededRowid")]
extern "C" fn seeded_rowid(db: Db) -> i64 {
    let z = db.rowid_seed().wrapping_add(0x9e37_79b9_7f4a_7c15);
    db.rowid_seed_mut().set(z);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    ((z ^ (z >> 31)) >> 1) as i64
}

/// A set of rowids in a program. It is `TwRowids` in C.
#[derive(Clone, Copy)]
#[repr(C)]
struct Rowids {
    /// The register of SQLite's own set, in memory.
    set: i32,
    /// Both are zero on a connection that doesn't spill.
    first_register: i32,
    cursor: i32,
}

/// The temporary table's cursor, and the registers that serve it.
#[derive(Clone, Copy)]
struct Spill {
    cursor: i32,
    /// How many more rowids may stay in memory.
    room: i32,
    has_spilled: i32,
    has_more: i32,
    // These three are constants.
    one: i32,
    shift: i32,
    mask: i32,
    key: i32,
    bits: i32,
    word: i32,
}

const REGISTERS: usize = 9;

impl Rowids {
    fn spill(self) -> Option<Spill> {
        let Self { first_register, cursor, .. } = self;
        let [room, has_spilled, has_more, one, shift, mask, key, bits, word]: [i32; REGISTERS] =
            std::array::from_fn(|place| first_register + place as i32);
        let spill =
            Spill { cursor, room, has_spilled, has_more, one, shift, mask, key, bits, word };
        (first_register != 0).then_some(spill)
    }
}

/// Comes wherever SQLite empties the set in this register.
#[unsafe(export_name = "twOpenRowids")]
extern "C" fn open(parse: Parse, set: i32) -> Rowids {
    let (first_register, cursor) = match parse.db().spills_rowids() {
        true => (parse.new_registers(REGISTERS as i32), parse.new_cursor()),
        false => (0, 0),
    };
    let rowids = Rowids { set, first_register, cursor };
    if let Some(Spill { room, has_spilled, has_more, one, shift, mask, .. }) = rowids.spill() {
        let counters = [[IN_MEMORY, room], [0, has_spilled], [1, has_more]];
        for value_and_register in counters.into_iter().chain([[1, one], [5, shift], [31, mask]]) {
            parse.vdbe().add(OP_Integer, value_and_register);
        }
    }
    rowids
}

/// In place of `OP_RowSetAdd`.
#[unsafe(export_name = "twAddRowid")]
extern "C" fn add(v: Vdbe, rowids: Rowids, rowid: i32) {
    let add_in_memory = || _ = v.add(OP_RowSetAdd, [rowids.set, rowid]);
    let Some(spill) = rowids.spill() else { return add_in_memory() };
    let fits = v.add(OP_IfPos, [spill.room, 0, 1]);
    spill.add(v, rowid);
    v.jump_over(OP_Goto, [], || {
        v.jump_here(fits);
        add_in_memory();
    });
}

/// In place of `OP_RowSetRead`. Returns the top of the loop, whose jump the caller aims at its end.
/// Once any rowid has spilled all do, and the set in memory then takes them back a word at a time.
#[unsafe(export_name = "twReadRowid")]
extern "C" fn read(v: Vdbe, rowids: Rowids, rowid: i32) -> i32 {
    let read_in_memory = || v.add(OP_RowSetRead, [rowids.set, 0, rowid]);
    let Some(spill) = rowids.spill() else { return read_in_memory() };
    v.jump_over(OP_IfNot, [spill.has_spilled], || {
        let drain = read_in_memory();
        spill.add(v, rowid);
        v.goto(drain);
        v.jump_here(drain);
        v.add(OP_Rewind, [spill.cursor, v.next_address() + 1]);
    });

    let top = v.add(OP_IfNot, [spill.has_more]);
    let if_empty = read_in_memory();
    v.jump_over(OP_Goto, [], || {
        v.jump_here(if_empty);
        v.add(OP_Copy, [spill.has_spilled, spill.has_more]);
        v.add(OP_IfNot, [spill.has_spilled, top]);
        spill.take_word_back(v, rowids.set);
        v.add(OP_Next, [spill.cursor, top]);
        v.add(OP_Integer, [0, spill.has_spilled]);
        v.goto(top);
    });
    top
}

/// In place of `OP_RowSetTest`, where a batch of -1 only tests. Returns the jump for a known rowid.
#[unsafe(export_name = "twTestRowid")]
extern "C" fn test(parse: Parse, rowids: Rowids, rowid: i32, batch: i32) -> i32 {
    let v = parse.vdbe();
    let test_in_memory = |to, batch| v.add(OP_RowSetTest, [rowids.set, to, rowid, batch]);
    let Some(spill) = rowids.spill() else { return test_in_memory(0, batch) };
    let (known, fresh) = (parse.new_label(), parse.new_label());
    v.jump_over(OP_IfNot, [spill.has_spilled], || {
        spill.find_word(v, rowid);
        v.add(OP_BitAnd, [spill.word, spill.bits, spill.word]);
        v.add(OP_If, [spill.word, known]);
    });
    if batch >= 0 {
        v.jump_over(OP_IfPos, [spill.room, 0, 1], || {
            test_in_memory(known, -1);
            spill.add(v, rowid);
            v.goto(fresh);
        });
    }
    test_in_memory(known, batch);
    v.goto(fresh);
    v.place_label(known);
    let jump = v.add(OP_Goto, []);
    v.place_label(fresh);
    jump
}

impl Spill {
    /// Leaves a rowid's key in `key`, its bit in `bits`, and that key's word in `word`.
    fn find_word(self, v: Vdbe, rowid: i32) {
        let Self { cursor, one, shift, mask, key, bits, word, .. } = self;
        v.add(OP_ShiftRight, [shift, rowid, key]);
        v.add(OP_BitAnd, [mask, rowid, bits]);
        v.add(OP_ShiftLeft, [bits, one, bits]);
        v.add(OP_Integer, [0, word]);
        v.jump_over(OP_NotExists, [cursor, 0, key], || _ = v.add(OP_Column, [cursor, 0, word]));
    }

    fn add(self, v: Vdbe, rowid: i32) {
        let Self { cursor, has_spilled, key, bits, word, .. } = self;
        v.jump_over(OP_If, [has_spilled], || {
            v.add(OP_OpenEphemeral, [cursor, 1]);
            v.add(OP_Integer, [1, has_spilled]);
        });
        self.find_word(v, rowid);
        v.add(OP_BitOr, [word, bits, bits]);
        v.add(OP_MakeRecord, [bits, 1, word]);
        v.add(OP_Insert, [cursor, word, key]);
    }

    /// Adds the rowids of the word at the cursor to the set in memory.
    fn take_word_back(self, v: Vdbe, set: i32) {
        let Self { cursor, one, shift, key, bits, word, .. } = self;
        v.add(OP_Rowid, [cursor, key]);
        v.add(OP_ShiftLeft, [shift, key, key]);
        v.add(OP_Column, [cursor, 0, bits]);
        let next_bit = v.add(OP_BitAnd, [one, bits, word]);
        v.jump_over(OP_IfNot, [word], || _ = v.add(OP_RowSetAdd, [set, key]));
        v.add(OP_AddImm, [key, 1]);
        v.add(OP_ShiftRight, [one, bits, bits]);
        v.add(OP_If, [bits, next_bit]);
    }
}
