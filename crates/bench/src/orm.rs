//! `--traffic orm`: the same rows, asked for as ORMs do it. Statements are long and come in three
//! spellings, reads include pages and joins, and some writes are transactions on two tables.

use crate::fleet::{Fleet, Request, Span};
use crate::rows::{COLUMNS, Kind, LISTED_COLUMNS, TABLES};
use rand::Rng;
use rand::rngs::SmallRng;

const PAGE_ROWS: u32 = 30;
const JOINED_ROWS: u32 = 12;
const TRANSACTION_SHARE: f64 = 0.3;

#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    Sqlite,
    /// Each table has a workspace column, whose value is the last parameter.
    Postgres,
}

impl Dialect {
    pub fn spell(self, sql: String) -> String {
        if self == Self::Postgres { sql.replace('?', "$") } else { sql }
    }

    pub fn insert<'a>(self, table: &str, columns: impl Iterator<Item = &'a str>) -> String {
        let names = columns.chain((self == Self::Postgres).then_some("workspace")).zip(1..);
        let (names, values): (Vec<_>, Vec<_>) =
            names.map(|(name, number)| (format!("\"{name}\""), format!("?{number}"))).unzip();
        format!("INSERT INTO {table} ({}) VALUES ({})", names.join(", "), values.join(", "))
    }
}

#[derive(Clone, Copy)]
enum Spelling {
    Prisma,
    Drizzle,
    SqlAlchemy,
}

const SPELLINGS: [Spelling; 3] = [Spelling::Prisma, Spelling::Drizzle, Spelling::SqlAlchemy];

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Plain(Kind),
    Page,
    Join,
}

impl Shape {
    pub fn all() -> impl Iterator<Item = Self> {
        Kind::ALL.into_iter().map(Self::Plain).chain([Self::Page, Self::Join])
    }

    pub fn number(self) -> usize {
        Self::all().position(|it| it == self).expect("a listed shape")
    }
}

/// Every text, in the order of [`Request::statement`].
pub fn statements(dialect: Dialect) -> Vec<String> {
    let mut texts = Vec::new();
    for shape in Shape::all() {
        for table in 0..TABLES.len() {
            texts.extend(SPELLINGS.map(|spelling| Text { dialect, spelling, table }.of(shape)));
        }
    }
    texts
}

/// Of ten reads, five get a row, two a customer's rows, two a page and one a join.
pub fn next(fleet: &Fleet, random: &mut SmallRng, is_write: bool) -> Request {
    let (db, table) = fleet.pick_table(random);
    let (other, spelling) = (next_table(table), random.random_range(0..SPELLINGS.len()));
    let spelled = |shape: Shape, request: Request| {
        let statement =
            (shape.number() * TABLES.len() + request.place.table) * SPELLINGS.len() + spelling;
        Request { statement, ..request }
    };
    let plain = |request: Request| spelled(Shape::Plain(request.kind), request);
    if is_write {
        let is_transaction = random.random_bool(TRANSACTION_SHARE);
        let partner = is_transaction.then(|| Box::new(plain(fleet.write(random, db, other))));
        return Request { partner, ..plain(fleet.write(random, db, table)) };
    }
    let place = fleet.pick_row(random, db, table);
    match random.random_range(0..10) {
        0..5 => plain(fleet.read(Kind::Get, place, Span::Row)),
        5..7 => plain(fleet.read(Kind::List, place, Span::Customer)),
        7..9 => spelled(Shape::Page, fleet.read(Kind::Get, place, Span::Range(PAGE_ROWS))),
        _ => {
            let side = |place| fleet.read(Kind::List, place, Span::Range(JOINED_ROWS));
            let partner = Some(Box::new(side(crate::rows::Place { table: other, ..place })));
            Request { partner, ..spelled(Shape::Join, side(place)) }
        }
    }
}

fn next_table(table: usize) -> usize {
    (table + 1) % TABLES.len()
}

#[derive(Clone, Copy)]
struct Text {
    dialect: Dialect,
    spelling: Spelling,
    table: usize,
}

impl Text {
    fn of(self, shape: Shape) -> String {
        let (table, id) = (self.table(), self.column("id"));
        let (all, listed) = (self.selected(usize::MAX), self.selected(LISTED_COLUMNS));
        let (range, limit) = (format!("{id} >= ?1 AND {id} < ?2"), self.limit());
        let set = format!(
            "UPDATE {table} SET \"revision\" = ({} + 1), \"status\" = ?2, \"updated\" = ?3",
            self.column("revision")
        );
        let by_id = |parameters| self.filter(&format!("{id} = ?1"), parameters);
        let sql = match shape {
            Shape::Plain(Kind::Get) => format!("SELECT {all} FROM {table} {}{limit}", by_id(1)),
            Shape::Plain(Kind::List) => {
                let filter = self.filter(&format!("{} = ?1", self.column("customer")), 1);
                format!("SELECT {listed} FROM {table} {filter} ORDER BY {id} ASC")
            }
            Shape::Plain(Kind::Insert) => self.dialect.insert(&table, COLUMNS.split(", ")),
            Shape::Plain(Kind::SetStatus) => format!("{set} {}", by_id(3)),
            Shape::Plain(Kind::SetStatusAndNote) => format!("{set}, \"note\" = ?4 {}", by_id(4)),
            Shape::Page => {
                let filter = self.filter(&range, 2);
                format!("SELECT {all} FROM {table} {filter} ORDER BY {id} ASC LIMIT {PAGE_ROWS}")
            }
            Shape::Join => {
                let other = Self { table: next_table(self.table), ..self };
                let mut on = format!("{} = {id}", other.column("id"));
                if self.dialect == Dialect::Postgres {
                    on += &format!(" AND {} = ?3", other.column("workspace"));
                }
                let (more, filter) = (other.selected(LISTED_COLUMNS), self.filter(&range, 2));
                let from = format!("{table} LEFT JOIN {} ON ({on})", other.table());
                format!("SELECT {listed}, {more} FROM {from} {filter} ORDER BY {id} ASC")
            }
        };
        self.dialect.spell(sql)
    }

    fn table(self) -> String {
        let name = TABLES[self.table];
        match (self.spelling, self.dialect) {
            (Spelling::Prisma, Dialect::Sqlite) => format!("`main`.`{name}`"),
            (Spelling::Prisma, Dialect::Postgres) => format!("\"public\".\"{name}\""),
            (Spelling::Drizzle, _) => format!("\"{name}\""),
            (Spelling::SqlAlchemy, _) => name.into(),
        }
    }

    fn column(self, name: &str) -> String {
        match (self.spelling, self.dialect) {
            (Spelling::SqlAlchemy, _) => format!("{}.{name}", self.table()),
            (Spelling::Prisma, Dialect::Sqlite) => format!("{}.`{name}`", self.table()),
            _ => format!("{}.\"{name}\"", self.table()),
        }
    }

    fn selected(self, count: usize) -> String {
        let selected = |name| match self.spelling {
            Spelling::SqlAlchemy => format!("{} AS {}_{name}", self.column(name), self.table()),
            _ => self.column(name),
        };
        COLUMNS.split(", ").take(count).map(selected).collect::<Vec<_>>().join(", ")
    }

    fn filter(self, condition: &str, parameters: usize) -> String {
        let workspace = match self.dialect {
            Dialect::Sqlite => String::new(),
            Dialect::Postgres => format!("{} = ?{} AND ", self.column("workspace"), parameters + 1),
        };
        match self.spelling {
            Spelling::Prisma => format!("WHERE ({workspace}{condition} AND 1=1)"),
            _ => format!("WHERE {workspace}{condition}"),
        }
    }

    fn limit(self) -> &'static str {
        match self.spelling {
            Spelling::Drizzle => " LIMIT 1",
            _ => " LIMIT 1 OFFSET 0",
        }
    }
}
