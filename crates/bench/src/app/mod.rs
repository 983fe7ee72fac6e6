//! `--traffic app`: an app of 120 tables with 78 releases behind it, which goes on shipping them.
//!
//! Like the plain traffic it is frozen, since figures are compared across versions.

pub mod releases;
pub mod statements;
pub mod surroundings;

use crate::fleet::{Fleet, Request, Span};
use crate::rows::Kind;
use crate::table::{Content, Extra, Table};
use rand::Rng;
use rand::rngs::SmallRng;
use statements::Shape;

/// The newest version when the databases are made.
pub const FIRST_VERSION: u32 = 78;
/// Each run of full length ships two releases, and a search makes fewer than 50 such runs.
pub const LAST_VERSION: u32 = 200;
pub const LIVE_VERSIONS: u32 = 8;
/// A row with its index entries takes at least this much of a home's pages.
pub const ROW_BYTES: u64 = 500;

const NOUNS: &str = "jobs visits invoices customers technicians quotes payments sites assets \
    timesheets routes parts vehicles contracts inspections messages photos forms tasks expenses \
    suppliers orders warranties territories shifts certificates campaigns reviews permits depots";
/// Each noun has a table, and three tables of children.
const FAMILY: [&str; 4] = ["", "_items", "_notes", "_events"];
/// Version 1 makes this many tables, and each later one two until all are there.
const FIRST_TABLES: usize = 42;
/// Releases add columns to this many of the busiest tables.
const GROWING_TABLES: u32 = 24;
const CONTENTS: [Content; 4] = [Content::Time, Content::Money, Content::Label, Content::Flag];

const PAGE_ROWS: u32 = 30;
const JOINED_ROWS: u32 = 12;
const TRANSACTION_SHARE: f64 = 0.3;
const SHARE_A_VERSION_BEHIND: f64 = 1.0 / 3.0;

/// The busiest come first, and each after its parent.
pub fn tables() -> Vec<Table> {
    let names = NOUNS.split(' ').flat_map(|noun| FAMILY.map(|suffix| format!("{noun}{suffix}")));
    let mut tables: Vec<_> = names.enumerate().map(|(rank, name)| first_form(rank, name)).collect();
    for version in 2..=LAST_VERSION {
        // Clients of the oldest live version insert whole rows too.
        let is_written = version <= FIRST_VERSION - LIVE_VERSIONS;
        // A flag is the commonest addition.
        let content = CONTENTS[if version % 2 == 1 { 3 } else { version as usize / 2 % 3 }];
        let added =
            Extra { name: column_name(content, version), content, since: version, is_written };
        tables[growing_table(version)].extras.push(added);
    }
    tables
}

/// The table to which a release adds a column.
pub fn growing_table(version: u32) -> usize {
    (version * 7 % GROWING_TABLES) as usize
}

fn first_form(rank: usize, name: String) -> Table {
    let (family, has_uuids) = (rank / FAMILY.len(), rank % 5 < 3);
    let parent = match rank % FAMILY.len() {
        0 => family.checked_sub(1).map(|earlier| earlier / 2 * FAMILY.len()),
        _ => Some(family * FAMILY.len()),
    };
    let since = rank.checked_sub(FIRST_TABLES).map_or(1, |later| 2 + later as u32 / 2);
    let keys = [
        has_uuids.then(|| ("number".into(), Content::Number)),
        parent.map(|_| ("parent_id".into(), Content::ParentKey)),
    ];
    let own = (0..rank * 5 % 7).map(|place| {
        let content = CONTENTS[(rank + place) % CONTENTS.len()];
        (column_name(content, 1000 + place as u32), content)
    });
    let extra = |(name, content)| Extra { name, content, since, is_written: true };
    let extras = keys.into_iter().flatten().chain(own).map(extra).collect();
    Table { name, since, has_uuids, parent, logs_activity: rank % 10 == 2, extras }
}

fn column_name(content: Content, number: u32) -> String {
    let stem = match content {
        Content::Flag => "is_marked",
        Content::Time => "happened_at",
        Content::Money => "price",
        _ => "label",
    };
    format!("{stem}_{number}")
}

/// Of ten reads, five get a row, two a customer's rows, two a page and one rows with their parents.
pub fn next(fleet: &Fleet, random: &mut SmallRng, is_write: bool) -> Request {
    let (db, table) = fleet.pick_table(random);
    let version = fleet.newest_version() - u32::from(random.random_bool(SHARE_A_VERSION_BEHIND));
    let sent_as = |shape, request| sent_as(fleet, shape, version, request);
    let plain = |request: Request| sent_as(Shape::Plain(request.kind), request);
    if is_write {
        let other = random.random_bool(TRANSACTION_SHARE).then(|| fleet.pick_table(random).1);
        let partner = other.map(|other| Box::new(plain(fleet.write(random, db, other))));
        return Request { partner, ..plain(fleet.write(random, db, table)) };
    }
    let place = fleet.pick_row(random, db, table);
    match random.random_range(0..10) {
        0..5 => plain(fleet.read(Kind::Get, place, Span::Row)),
        9 if fleet.rows.tables[table].parent.is_some() => {
            let children = fleet.read(Kind::List, place, Span::Range(JOINED_ROWS));
            let partner = Some(Box::new(fleet.read(Kind::List, place, Span::Parents(JOINED_ROWS))));
            Request { partner, ..sent_as(Shape::Join, children) }
        }
        7..9 => sent_as(Shape::Page, fleet.read(Kind::Get, place, Span::Range(PAGE_ROWS))),
        _ => plain(fleet.read(Kind::List, place, Span::Customer)),
    }
}

/// The request as a client of this version sends it.
pub fn sent_as(fleet: &Fleet, shape: Shape, version: u32, request: Request) -> Request {
    let (tables, table) = (&fleet.rows.tables, request.place.table);
    let columns = match request.kind {
        Kind::Get => tables[table].columns_at(version).count(),
        _ => request.columns,
    };
    let statement = statements::number(tables, table, shape, version);
    Request { statement, columns, version: Some(version), ..request }
}
