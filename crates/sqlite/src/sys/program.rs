//! Generates code for SQLite's virtual machine. <https://sqlite.org/opcode.html> gives the operands.
//!
//! Registers, cursors, addresses and labels are all `i32`s, as they are in an instruction.

use super::*;
use rusqlite::ffi;
use std::iter::successors;

impl Parse {
    /// Returns the first of them.
    pub fn new_registers(self, count: i32) -> i32 {
        let last = self.registers();
        self.registers_mut().set(last + count);
        last + 1
    }

    pub fn new_cursor(self) -> i32 {
        let cursor = self.cursors();
        self.cursors_mut().set(cursor + 1);
        cursor
    }

    /// In `code`, a table's own expressions read its columns from the registers that start there.
    pub fn with_row_at(self, columns: i32, code: impl FnOnce()) {
        self.own_row_mut().set(-columns);
        code();
        self.own_row_mut().set(0);
    }

    /// Whether an `INSERT` into this table is being compiled, and lists the column.
    pub fn insert_names(self, table: Table, column: i32) -> bool {
        let first = self.first_named();
        // SAFETY: an `INSERT` sets it to a number for each of its table's columns.
        let named = || unsafe { Array::<Field<i32>>::new(first, table.column_count()) };
        !first.is_null() && named().value(column).is_some_and(|it| it != 0)
    }

    /// In a `CREATE TABLE`, the name after the last `CONSTRAINT`.
    pub fn constraint_name(self) -> Option<Token> {
        NonNull::new(self.constraint_mut().address()).map(Token)
    }

    /// Fails the statement with a message that has these parts.
    pub fn refuse(self, message: &[&[u8]]) {
        Text::lend_joined(message, |text| self.report(text));
    }

    pub fn code_foreign_key_failure(self, message: &[&[u8]]) {
        let copy = Text::lend_joined(message, |text| self.print(text));
        // SAFETY: the copy is in the connection's memory, or is null, and the program takes it over.
        unsafe { self.halt(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, copy) }
    }

    pub fn code_comparison(self, op: u8, [p1, p2, p3]: [i32; 3], collation: Text) {
        // SAFETY: that is a collation of the connection's, or null if the statement has failed.
        unsafe { self.vdbe().add_collated(op, p1, p2, p3, self.collation(collation)) }
    }
}

impl Vdbe {
    /// # Safety
    ///
    /// The statement must be live.
    #[inline]
    pub unsafe fn from_raw(statement: NonNull<ffi::sqlite3_stmt>) -> Self {
        Self(statement.cast())
    }

    /// Adds an instruction, and returns its address. Operands that are left out are zero.
    #[inline]
    pub fn add<const N: usize>(self, op: u8, operands: [i32; N]) -> i32 {
        let p = |number: usize| operands.get(number - 1).copied().unwrap_or(0);
        match N {
            ..=3 => self.add_3(op, p(1), p(2), p(3)),
            _ => self.add_4(op, p(1), p(2), p(3), p(4)),
        }
    }

    pub fn goto(self, to: i32) {
        self.add(OP_Goto, [0, to]);
    }

    /// Adds a jump, and aims it past what `code` adds.
    pub fn jump_over<const N: usize>(self, op: u8, operands: [i32; N], code: impl FnOnce()) {
        let jump = self.add(op, operands);
        code();
        self.jump_here(jump);
    }

    /// Its own, and those of all the triggers that it may fire, however deep.
    pub fn instructions(self) -> impl Iterator<Item = Instruction> {
        let triggers = successors(self.first_trigger(), |it| it.next());
        let programs = triggers.map(|it| (it.first_op(), it.count()));
        let programs = programs.chain([(self.first_op(), self.next_address())]);
        // SAFETY: each program has so many.
        programs.flat_map(|(first, count)| unsafe { Array::new(first, count) }.iter())
    }
}
