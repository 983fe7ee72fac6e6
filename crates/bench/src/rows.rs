//! The benchmark's app. A row is a function of the seed, its place and its revision, so any answer
//! can be checked without keeping the data.

use crate::table::{Content, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};
pub use tidewater_client::hrana::Cell;

pub const TABLES: [&str; 3] = ["jobs", "visits", "invoices"];
pub const COLUMNS: &str =
    "id, revision, status, title, customer, due, updated, amount, detail, note";
pub const COMMON_COLUMNS: usize = 10;
/// A listing shows this many of [`COLUMNS`].
pub const LISTED_COLUMNS: usize = 4;
pub const ROWS_PER_CUSTOMER: u32 = 3;

const STATUSES: [&str; 6] = ["new", "scheduled", "en route", "on site", "done", "billed"];
const FIRST_DAY: i64 = 1_790_000_000;
const VOCABULARY: usize = 20_000;

#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub db: u32,
    pub table: usize,
    pub id: u32,
}

/// What a request does. Each table has one statement of each kind.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Get,
    List,
    Insert,
    SetStatus,
    SetStatusAndNote,
}

impl Kind {
    pub const ALL: [Self; 5] =
        [Self::Get, Self::List, Self::Insert, Self::SetStatus, Self::SetStatusAndNote];

    /// The write that takes a row to `revision`.
    pub fn reaching(revision: u32) -> Self {
        match revision {
            1 => Self::Insert,
            _ if revision.is_multiple_of(2) => Self::SetStatusAndNote,
            _ => Self::SetStatus,
        }
    }

    /// Parameters are `?1`, `?2`… Updates count the revision up, so one applied twice shows.
    pub fn sql(self, table: &str) -> String {
        let update =
            format!("UPDATE {table} SET revision = revision + 1, status = ?2, updated = ?3");
        match self {
            Self::Get => format!("SELECT {COLUMNS} FROM {table} WHERE id = ?1"),
            Self::List => format!(
                "SELECT id, revision, status, title FROM {table} WHERE customer = ?1 ORDER BY id"
            ),
            Self::Insert => format!(
                "INSERT INTO {table} ({COLUMNS}) VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10)"
            ),
            Self::SetStatus => format!("{update} WHERE id = ?1"),
            Self::SetStatusAndNote => format!("{update}, note = ?4 WHERE id = ?1"),
        }
    }
}

pub fn migration() -> String {
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL, \
             status TEXT NOT NULL, title TEXT NOT NULL, customer INTEGER NOT NULL, due INTEGER, \
             updated INTEGER NOT NULL, amount REAL, detail TEXT, note TEXT);\n\
             CREATE INDEX {name}_by_customer ON {name} (customer);\n\
             CREATE INDEX {name}_by_status ON {name} (status, due);\n"
        )
    };
    TABLES.map(table).concat()
}

/// Its letters and then spaces, so that a copy of fixed size appends it, and its length in the last byte.
type Word = [u8; 16];

pub struct Rows {
    pub tables: Vec<Table>,
    /// How many rows each table of each database starts with.
    pub preloaded: Vec<Vec<u32>>,
    seed: u64,
    words: Vec<Word>,
    frequency: WeightedAliasIndex<f32>,
}

impl Rows {
    /// For the plain traffic's tables.
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut pick = |letters: &[u8]| letters[random.random_range(0..letters.len())];
        // As in a language, the common words are the short ones.
        let word = |rank: usize| {
            let letters = [&b"bcdfghklmnprrssttvw"[..], b"aaeeeiiouy"].into_iter().cycle();
            let (mut word, length) = ([b' '; 16], 3 + (rank + 1).ilog2() as usize / 3 + rank % 2);
            word[..length].iter_mut().zip(letters).for_each(|(letter, of)| *letter = pick(of));
            word[15] = length as u8;
            word
        };
        let weights = (0..VOCABULARY).map(|rank| 1.0 / (rank as f32 + 10.0)).collect();
        let frequency = WeightedAliasIndex::new(weights).expect("positive weights");
        let (tables, words) =
            (TABLES.map(Table::plain).into(), (0..VOCABULARY).map(word).collect());
        Self { tables, preloaded: Vec::new(), seed, words, frequency }
    }

    /// The first `count` of [`COLUMNS`] and the table's extras.
    pub fn row(&self, place: Place, revision: u32, count: usize) -> Vec<Cell<'static>> {
        (0..count).map(|column| self.cell(place, revision, column)).collect()
    }

    /// The parameters of a statement about this row.
    pub fn parameters(&self, kind: Kind, place: Place, revision: u32) -> Vec<Cell<'static>> {
        let columns: &[usize] = match kind {
            Kind::Get => &[0],
            Kind::List => &[4],
            Kind::Insert => {
                return self.row(
                    place,
                    revision,
                    self.tables[place.table].written_columns().count(),
                );
            }
            Kind::SetStatus => &[0, 2, 6],
            Kind::SetStatusAndNote => &[0, 2, 6, 9],
        };
        columns.iter().map(|column| self.cell(place, revision, *column)).collect()
    }

    /// Differs from row to row and from revision to revision, so its sum serves as a checksum.
    pub fn updated(&self, place: Place, revision: u32) -> i64 {
        let within_the_day = self.random(place, 6, revision).random_range(0..86_400);
        FIRST_DAY + i64::from(place.id) * 600 + i64::from(revision) * 86_400 + within_the_day
    }

    pub fn key(&self, place: Place) -> Cell<'static> {
        if !self.tables[place.table].has_uuids {
            return Cell::Integer(place.id.into());
        }
        let uuid = uuid::Builder::from_random_bytes(self.random(place, 0, 0).random()).into_uuid();
        Cell::Text(uuid.to_string().into())
    }

    /// Neighbours share a parent, which is always one of the preloaded rows.
    pub fn parent(&self, place: Place) -> Option<Place> {
        let table = self.tables[place.table].parent?;
        let id = (place.id / 2).checked_rem(self.preloaded[place.db as usize][table])?;
        Some(Place { table, id, ..place })
    }

    fn extra(&self, place: Place, column: usize) -> Cell<'static> {
        let extra = &self.tables[place.table].extras[column - COMMON_COLUMNS];
        let random = || self.random(place, column, 0);
        match (extra.content, extra.is_written) {
            (Content::Flag, is_written) => {
                Cell::Integer((is_written && random().random_bool(0.2)).into())
            }
            (_, false) => Cell::Null,
            (Content::Number, _) => Cell::Integer(place.id.into()),
            (Content::ParentKey, _) => self.parent(place).map_or(Cell::Null, |it| self.key(it)),
            _ if self.random(place, column, 1).random_bool(0.5) => Cell::Null,
            (Content::Label, _) => self.text(random(), 14),
            (Content::Time, _) => Cell::Integer(FIRST_DAY + random().random_range(0..31_536_000)),
            (Content::Money, _) => Cell::Real(f64::from(random().random_range(1..90_000)) / 100.0),
        }
    }

    fn cell(&self, place: Place, revision: u32, column: usize) -> Cell<'static> {
        let lasting = || self.random(place, column, 0);
        match column {
            0 => self.key(place),
            1 => Cell::Integer(revision.into()),
            2 => {
                let first = lasting().random_range(0..STATUSES.len());
                Cell::Text(STATUSES[(first + revision as usize) % STATUSES.len()].into())
            }
            3 => self.text(lasting(), 30),
            // An odd multiplier scatters customers over the index, and no two collide.
            4 => Cell::Integer(i64::from(place.id / ROWS_PER_CUSTOMER) * 40_503 % (1 << 24)),
            5 => Cell::Integer(FIRST_DAY + lasting().random_range(0..35_000) * 900),
            6 => Cell::Integer(self.updated(place, revision)),
            7 => Cell::Real(f64::from(lasting().random_range(1_000..200_000)) / 100.0),
            8 => self.text(lasting(), 110),
            9 => self.text(self.random(place, column, revision / 2), 64),
            _ => self.extra(place, column),
        }
    }

    fn text(&self, mut random: SmallRng, mean_bytes: usize) -> Cell<'static> {
        let length = random.random_range(mean_bytes / 2..mean_bytes * 3 / 2) - 3;
        let mut text = Vec::with_capacity(length + size_of::<Word>());
        while text.len() < length {
            let word = &self.words[self.frequency.sample(&mut random)];
            let end = text.len() + usize::from(word[15]) + 1;
            text.extend_from_slice(word);
            text.truncate(end);
        }
        text.pop();
        Cell::Text(String::from_utf8(text).expect("letters").into())
    }

    fn random(&self, place: Place, column: usize, revision: u32) -> SmallRng {
        let parts = [place.db, place.table as u32, place.id, column as u32, revision];
        let mix = |hash: u64, part: &u32| {
            (hash.rotate_left(29) ^ u64::from(*part)).wrapping_mul(0x9E37_79B9_7F4A_7C15)
        };
        SmallRng::seed_from_u64(parts.iter().fold(self.seed, mix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_about_250_bytes_of_text_that_shrinks_at_most_threefold() {
        let rows = Rows::new(7);
        let (mut text, mut numbers) = (String::new(), 0);
        for id in 0..20_000 {
            for cell in rows.row(Place { db: id / 100, table: 0, id }, 1, 10) {
                match cell {
                    Cell::Text(words) => text += &words,
                    _ => numbers += 8,
                }
            }
        }
        assert!((240..270).contains(&((text.len() + numbers) / 20_000)));
        assert!(zstd::encode_all(text.as_bytes(), 9).unwrap().len() * 3 >= text.len());
    }
}
