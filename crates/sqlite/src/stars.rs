//! Lets SQLite expand a `*` in the order that a client's version declared, where the stored table has
//! another. The statement then names the table as [`ORDERED`], its real name and its columns in order,
//! with each of those after its length and a colon. A client can type that too, so it leads only to
//! tables that any client may read.

use crate::clients::HIDDEN;
use crate::sys::*;

const ORDERED: &str = "__hidden__order_";

#[unsafe(export_name = "twIsOrdered")]
extern "C" fn is_ordered(source: Source) -> bool {
    source.name().is_some_and(|name| name.starts_with(ORDERED))
}

/// Takes the next name off such a list.
fn next_name(db: Db, list: &mut &[u8]) -> Option<OwnedText> {
    let (digits, rest) = list.split_at_checked(list.iter().position(|it| !it.is_ascii_digit())?)?;
    let add_digit = |sum: usize, it: &u8| sum.checked_mul(10)?.checked_add((it - b'0').into());
    let length = digits.iter().try_fold(0, add_digit)?;
    let (name, rest) = rest.strip_prefix(b":")?.split_at_checked(length)?;
    *list = rest;
    OwnedText::new(db, name)
}

/// Gives the source its real name. Returns the list of its columns, which lasts as long as the parser.
#[unsafe(export_name = "twTakeOrder")]
extern "C" fn take_order(parse: Parse, source: Source) -> Option<Text> {
    let marked = source.name()?;
    let list = marked.strip_prefix(ORDERED).filter(|_| parse.db().table(marked).is_none())?;
    let mut rest = list.bytes();
    let name = next_name(parse.db(), &mut rest)?;
    let columns = list.strip_prefix(list.bytes().strip_suffix(rest)?)?;
    source.rename(parse, name).then_some(columns)
}

#[unsafe(export_name = "twSetOrder")]
extern "C" fn set_order(parse: Parse, source: Source, list: Option<Text>) {
    let (Some(list), Some(table)) = (list, source.table()) else { return };
    let db = parse.db();
    if table.kind() != TABTYP_NORM || table.name().is_some_and(|it| db.is_shadow_table(it)) {
        parse.refuse(&[b"names that start with ", HIDDEN.as_bytes(), b" are reserved"]);
    } else if let Some(order) = order_of(db, table, list.bytes()).and_then(|it| it.give_to(parse)) {
        source.set_order(order);
    }
}

/// The listed columns change places among themselves, and all others stay where they are.
fn order_of(db: Db, table: Table, mut list: &[u8]) -> Option<Numbers> {
    const LISTED: i32 = -1;
    let width = table.columns().len();
    let (order, listed) = (Numbers::zeros(db, width)?, Numbers::zeros(db, width)?);
    let mut count = 0;
    while let Some(name) = next_name(db, &mut list) {
        if let Some((place, _)) = table.column_named(name.text())
            && order.get(place) != Some(LISTED)
        {
            order.set(place, LISTED);
            listed.set(count, place);
            count += 1;
        }
    }
    let mut listed = (0..count).filter_map(|at| listed.get(at));
    for place in 0..width {
        order.set(place, if order.get(place) == Some(LISTED) { listed.next()? } else { place });
    }
    Some(order)
}

/// The column that `*` gives at this place.
#[unsafe(export_name = "twColumnAt")]
extern "C" fn column_at(source: Source, place: i32) -> i32 {
    source.order().value(place).unwrap_or(place)
}
