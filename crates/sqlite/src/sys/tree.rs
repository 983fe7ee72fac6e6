//! A statement's syntax: expressions, queries and their lists.

use super::*;
use std::ffi::CStr;
use std::iter::successors;
use std::mem::ManuallyDrop;

impl Expr {
    /// A `NULL` that belongs to no tree, and may only be read.
    pub fn nothing() -> Self {
        #[repr(C, align(8))]
        struct Node(u8, [u8; Expr::BYTES - 1]);
        static NOTHING: Node = Node(TK_NULL, [0; _]);
        Self(NonNull::from(&NOTHING).cast())
    }

    /// Such as a function's name, or the type of a cast.
    #[inline]
    pub fn token(self) -> Option<Text> {
        if self.flags().has(EP_IntValue) { None } else { self.as_token() }
    }

    /// Writes another token over one of the same length.
    pub fn respell(self, token: &CStr) {
        let new = token.to_bytes();
        if let Some(old) = self.token().filter(|old| old.bytes().len() == new.len()) {
            // SAFETY: a token lies in its node's own memory, and this one has as many bytes.
            unsafe { old.0.as_ptr().copy_from(new.as_ptr(), new.len()) };
        }
    }

    /// Such as a function's arguments.
    pub fn list(self) -> ExprList {
        if self.flags().has(EP_xIsSelect) { ExprList(None) } else { self.as_list() }
    }

    pub fn select(self) -> Option<Select> {
        if self.flags().has(EP_xIsSelect) { self.as_select() } else { None }
    }

    pub fn window(self) -> Option<Window> {
        if self.flags().has(EP_WinFunc) { self.as_window() } else { None }
    }

    /// The column that it names, unless that is the rowid.
    #[inline]
    pub fn column(self) -> Option<Column> {
        match if self.op() == TK_REGISTER { self.former_op() } else { self.op() } {
            TK_COLUMN | TK_AGG_COLUMN | TK_TRIGGER => self.as_table()?.columns().get(self.place()),
            _ => None,
        }
    }

    /// Where that column is in its table.
    pub fn place(self) -> i32 {
        self.short_column().into()
    }

    /// Whether it calls a function that has one of these names.
    pub fn is_call_of(self, names: &[&str]) -> bool {
        matches!(self.op(), TK_FUNCTION | TK_AGG_FUNCTION)
            && self.token().is_some_and(|called| {
                let called = called.bytes();
                names.iter().any(|name| called.eq_ignore_ascii_case(name.as_bytes()))
            })
    }

    /// Puts it inside a new operator, which belongs to the same `ON`. Without memory it stays bare.
    pub fn enclosed(self, db: Db, op: u8, token: Option<&'static CStr>) -> Self {
        let Some(outer) = db.new_leaf(op, token.map(Text::of)) else { return self };
        outer.attach(db, self);
        outer.take_join_marks(self);
        outer
    }

    /// Makes the whole of it belong to the `ON` that another belongs to, if any.
    pub fn join_as(self, other: Self) {
        let marks = other.flags() & (EP_OuterON | EP_InnerON);
        if marks != 0 {
            self.mark_join(other.as_join(), marks);
        }
    }
}

impl Parse {
    /// Takes over two expressions that belong to no tree. Without memory it frees them.
    pub fn new_operator(self, op: u8, left: Option<Expr>, right: Option<Expr>) -> Option<Expr> {
        // SAFETY: they have no other owner.
        unsafe { self.join(op, left, right) }
    }

    /// Frees an expression that belongs to no tree when the parser ends, or without memory at once.
    pub fn take_over(self, expr: Expr) -> Option<Expr> {
        // SAFETY: it has no other owner.
        (unsafe { self.delete_later(Some(expr)) } == 0).then_some(expr)
    }
}

/// As in SQLite, a list that isn't there is an empty one.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct ExprList(Option<ListHead>);

impl ExprList {
    #[inline]
    pub fn items(self) -> Array<Item> {
        // SAFETY: the list has so many.
        self.0
            .map_or(Array::EMPTY, |it| unsafe { Array::new(it.items_mut().address(), it.count()) })
    }

    pub fn len(self) -> i32 {
        self.items().len()
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Item> {
        self.items().iter()
    }

    pub fn last(self) -> Option<Item> {
        self.items().get(self.len() - 1)
    }

    pub fn expr(self, place: i32) -> Option<Expr> {
        self.items().get(place)?.expr()
    }

    pub fn exprs(self) -> impl Iterator<Item = Expr> {
        self.iter().filter_map(Item::expr)
    }
}

impl Item {
    pub fn rename(self, db: Db, name: Text) {
        // SAFETY: an item owns its name, and this one gets another at once.
        unsafe { db.free(self.name()) };
        self.name_mut().set(db.copy_text(name).map_or(std::ptr::null_mut(), |it| it.0.as_ptr()));
    }
}

impl IdList {
    pub fn ids(self) -> Array<Id> {
        // SAFETY: the list has so many.
        unsafe { Array::new(self.items_mut().address(), self.count()) }
    }

    /// # Safety
    ///
    /// The list's length must have been lowered by so many.
    pub unsafe fn ids_past_end(self, count: i32) -> Array<Id> {
        let bytes = self.count() as usize * Id::BYTES;
        // SAFETY: the caller has promised it.
        unsafe { Array::new(self.items_mut().address().add(bytes), count) }
    }
}

impl Select {
    /// This arm of a compound and those before it, from right to left.
    pub fn arms(self) -> impl Iterator<Item = Self> {
        successors(Some(self), |it| it.prior())
    }

    pub fn last_arm(self) -> Self {
        successors(self.next(), |it| it.next()).last().unwrap_or(self)
    }

    pub fn sources(self) -> Array<Source> {
        let Some(list) = self.from() else { return Array::EMPTY };
        // SAFETY: the list has so many.
        unsafe { Array::new(list.items_mut().address(), list.count()) }
    }

    /// Takes over an expression that belongs to no tree, and may move the results. Without memory
    /// it frees only the expression, where SQLite's own append would free the list too.
    pub fn push_result(self, db: Db, expr: Expr) -> Option<Item> {
        let mut list = self.results().0?;
        let count = list.count();
        if list.capacity() == count {
            // SAFETY: only this query points to its results, and it gets their new address.
            let Some(grown) = unsafe { db.grow(self.results(), 2 * count) }.0 else {
                // SAFETY: it has no other owner.
                unsafe { db.delete(expr) };
                return None;
            };
            grown.capacity_mut().set(2 * count);
            self.results_mut().set(ExprList(Some(grown)));
            list = grown;
        }
        list.count_mut().set(count + 1);
        let item = self.results().last()?;
        // SAFETY: the list has room for the item, and a new one is all zeros.
        unsafe { item.0.write_bytes(0, Item::BYTES) };
        item.expr_mut().set(Some(expr));
        Some(item)
    }

    /// Drops the results after the first so many.
    pub fn truncate_results(self, parse: Parse, count: i32) {
        let Some(list) = self.results().0 else { return };
        for (place, item) in self.results().items().numbered().rev().take_while(|it| it.0 >= count)
        {
            list.count_mut().set(place);
            // SAFETY: the item owned both, and is no longer in the list.
            unsafe {
                parse.delete_later(item.expr());
                parse.db().free(item.name());
            }
        }
    }
}

impl Source {
    pub fn subquery(self) -> Option<Select> {
        if self.is_subquery() { self.as_subquery().select() } else { None }
    }

    /// Returns whether the old name lasts as long as the parser. Without memory it is freed at once.
    pub fn rename(self, parse: Parse, name: OwnedText) -> bool {
        let old = self.name();
        self.name_mut().set(Some(ManuallyDrop::new(name).text()));
        // SAFETY: the item owned it, and no longer points to it.
        old.is_some_and(|old| unsafe { parse.free_later(old.0.as_ptr()) })
    }

    /// The order in which `*` gives its table's columns, or nothing if that is their own.
    #[inline]
    pub fn order(self) -> Array<Field<i32>> {
        let first = self.first_in_order();
        let table = if first.is_null() { None } else { self.table() };
        // SAFETY: `set_order` takes only an array of that length.
        table.map_or(Array::EMPTY, |table| unsafe { Array::new(first, table.column_count()) })
    }

    pub fn set_order(self, order: Array<Field<i32>>) {
        if self.table().is_some_and(|table| table.columns().len() == order.len()) {
            self.first_in_order_mut().set(order.first);
        }
    }
}

impl WhereClause {
    pub fn terms(self) -> Array<WhereTerm> {
        // SAFETY: the clause has so many.
        unsafe { Array::new(self.first_term(), self.count()) }
    }

    /// Adds a term that the planner may seek by, but never tests. This may move the terms.
    pub fn add_implied(self, from: SourceList, expr: Expr) {
        let term = self.insert(expr, TERM_VIRTUAL);
        if term != 0 {
            // SAFETY: the clause has that term now.
            unsafe { self.analyze(from, term) };
        }
    }
}

impl WhereTerm {
    /// Which field of a comparison of vectors it stands for, or else zero.
    pub fn field(self) -> i32 {
        self.field_number().max(1) - 1
    }

    /// That field of its left side.
    pub fn left(self) -> Option<Expr> {
        let left = self.expr().left()?;
        // SAFETY: the planner made the term from that field.
        unsafe { left.vector_field(self.field()) }
    }
}
