//! Columns whose type a release has changed, and whose values stay as they were written.
//!
//! Such a column has two types. A client's statement goes by the client's own, and whatever all
//! versions must agree on goes by the newest. Nothing here acts on a schema that has no such column.

mod comparing;
mod keys;
mod merging;
mod planning;
mod results;
mod views;

use crate::clients::HIDDEN;
use crate::sys::*;

/// Which of a retyped column's types applies.
#[derive(Clone, Copy, PartialEq)]
enum By {
    /// These are also the bits of [`Column::reals`].
    Client = 1,
    Newest = 2,
}

impl By {
    fn of(parse: Parse) -> Self {
        if goes_by_newest(parse) { Self::Newest } else { Self::Client }
    }

    /// The affinity by which values are compared, which for `REAL` is `NUMERIC`.
    fn order_of(self, column: Column) -> u8 {
        if self == Self::Newest { column.key_as() } else { column.compare_as() }
    }

    fn type_of(self, column: Column) -> u8 {
        if column.reals().has(self as u8) { SQLITE_AFF_REAL } else { self.order_of(column) }
    }
}

/// Whether a table's trigger is being compiled, which must do the same whoever fires it.
#[inline]
pub fn goes_by_newest(parse: Parse) -> bool {
    parse.trigger_table().is_some_and(|it| it.kind() != TABTYP_VIEW) && !parse.is_in_returning()
}

fn is_retyped(column: Column) -> bool {
    column.key_as() != 0
}

/// The retyped column that an expression names, if it does.
#[inline]
fn retyped(expr: Expr) -> Option<Column> {
    expr.column().filter(|it| is_retyped(*it))
}

/// Takes the mark off a column's type, if it has one, as in `cost __hidden__tn TEXT`. Its two letters
/// say how this connection compares the values, and how the table's keys do: as (n)umbers, as
/// (r)eals, as (t)ext, or as (w)ritten.
#[unsafe(export_name = "twTakeMark")]
extern "C" fn take_mark(parse: Parse, declared: Token, client: Field<u8>, newest: Field<u8>) {
    let Some([first, second, rest @ ..]) = declared.bytes().strip_prefix(HIDDEN.as_bytes()) else {
        return;
    };
    let affinity = |letter| match letter {
        b'n' => SQLITE_AFF_NUMERIC,
        b'r' => SQLITE_AFF_REAL,
        b't' => SQLITE_AFF_TEXT,
        _ => SQLITE_AFF_BLOB,
    };
    client.set(affinity(*first));
    newest.set(affinity(*second));
    declared.keep_last(rest.iter().skip_while(|it| **it == b' ').count());
    parse.db().has_retyped_mut().set(true);
    // A Bloom filter hashes values as they are written.
    parse.db().disable_optimization(SQLITE_BloomFilter);
}

#[unsafe(export_name = "twRetype")]
extern "C" fn retype(column: Column, client: u8, newest: u8) {
    let bit = |affinity, by: By| if affinity == SQLITE_AFF_REAL { by as u8 } else { 0 };
    column.affinity_mut().set(SQLITE_AFF_BLOB);
    column.compare_as_mut().set(client.min(SQLITE_AFF_NUMERIC));
    column.key_as_mut().set(newest.min(SQLITE_AFF_NUMERIC));
    column.reals_mut().set(bit(client, By::Client) | bit(newest, By::Newest));
}
