//! The SQL that reads and writes one table's rows exactly.

use tidewater_model::{Code, Result};
use tidewater_schema::sql::{commas, quote, same_value};

/// SQLite's limit for a table, and for a query too. So the widest tables leave no room for the rowid.
const MOST_COLUMNS: usize = 2000;
/// The first column of a query that gives each row in two halves. It has the width of the whole.
const WIDTH: &str = "__tw_width";
const HALF: &str = "__tw_half";

/// Whether a query gives each row in two halves. A result's names can't tell, as a column may have any.
pub(crate) fn is_halved(select: &str) -> bool {
    matches!(select.splitn(5, [' ', ',']).collect::<Vec<_>>()[..], ["SELECT", width, "AS", WIDTH, _] if width.parse::<u32>().is_ok())
}

/// It is to be read with [`each_row`](crate::each_row), which joins the halves of a wide row.
/// `table` is quoted.
pub fn select_values(table: &str, values: &[String]) -> String {
    if values.len() <= MOST_COLUMNS {
        return format!("SELECT {} FROM {table}", commas(values));
    }
    let (first, second) = values.split_at(values.len() - values.len() / 2);
    let second = second.iter().map(String::as_str).chain(["NULL"]);
    let pairs = first.iter().zip(second).map(|(one, two)| format!("iif({HALF}, {two}, {one})"));
    // The limit keeps SQLite from going through the table once for each half.
    format!(
        "SELECT {} AS {WIDTH}, {} FROM {table} CROSS JOIN (SELECT 0 AS {HALF} UNION ALL SELECT 1 LIMIT 2)",
        values.len(),
        commas(pairs)
    )
}

/// A row is its rowid, if the table hides one, and then every column that is not generated.
#[derive(Clone, Debug, PartialEq)]
pub struct TableSql {
    name: String,
    columns: Vec<String>,
    /// Places in a row.
    key: Vec<usize>,
    /// For an FTS5 table that keeps locales, the places whose locales follow a row's columns.
    localized: Vec<usize>,
}

impl TableSql {
    /// `primary_key` is for a table without rowid. `generated` names the columns that are left out.
    pub fn new(
        name: &str,
        columns: &[&str],
        generated: &[&str],
        primary_key: Option<Vec<usize>>,
    ) -> Result<Self> {
        let mut quoted: Vec<_> = columns.iter().map(|column| quote(column)).collect();
        if primary_key.is_none() {
            let rowid = tidewater_schema::sql::rowid_name(columns.iter().chain(generated).copied());
            let hidden =
                format!("the columns of {name} hide its rowid: rename rowid, _rowid_ or oid");
            quoted.insert(0, rowid.ok_or_else(|| Code::BadRequest.error(hidden))?.into());
        }
        let key = primary_key.unwrap_or(vec![0]);
        Ok(Self { name: quote(name), columns: quoted, key, localized: Vec::new() })
    }

    /// Only for inserts.
    pub(crate) fn with_locales(self, localized: Vec<usize>) -> Self {
        Self { localized, ..self }
    }

    /// Every other name is quoted.
    pub(crate) fn has_rowid(&self) -> bool {
        !self.columns[0].starts_with('"')
    }

    pub fn width(&self) -> usize {
        self.columns.len() + self.localized.len()
    }

    pub fn key_of<T: Clone>(&self, row: &[T]) -> Vec<T> {
        self.key.iter().map(|&place| row[place].clone()).collect()
    }

    pub fn select_all(&self) -> String {
        self.select_values(&self.columns)
    }

    pub(crate) fn select_values(&self, values: &[String]) -> String {
        select_values(&self.name, values)
    }

    /// Whether a row is too wide to be set or selected at once.
    pub(crate) fn is_wide(&self) -> bool {
        self.width() > MOST_COLUMNS
    }

    /// Takes a key.
    pub fn select(&self) -> String {
        format!("{} WHERE {}", self.select_all(), self.has_key(0..))
    }

    /// Takes a key, and gives these expressions in place of the row.
    pub(crate) fn select_of(&self, values: &str) -> String {
        format!("SELECT {values} FROM {} WHERE {}", self.name, self.has_key(0..))
    }

    /// As [`Self::select_of`], for the row with the highest rowid.
    pub(crate) fn select_of_last(&self, values: &str) -> String {
        let (table, rowid) = (&self.name, &self.columns[0]);
        format!("SELECT {values} FROM {table} WHERE {rowid} = (SELECT max({rowid}) FROM {table})")
    }

    /// A row's values, as SQL.
    pub(crate) fn names(&self) -> &[String] {
        &self.columns
    }

    /// Takes a value for each of these places, and compares them in these collations, if there are any.
    pub(crate) fn select_by(&self, places: &[usize], collations: &[String]) -> String {
        let test = |(n, at): (usize, &usize)| {
            let collate = collations.get(n).map(|it| format!(" COLLATE {}", quote(it)));
            format!("{} = ?{}", self.columns[*at], collate.unwrap_or_default())
        };
        let tests = Vec::from_iter(places.iter().enumerate().map(test));
        format!("{} WHERE {}", self.select_all(), tests.join(" AND "))
    }

    /// Takes a value for each of these columns, which may be generated, and compares as they do.
    pub(crate) fn select_where(&self, columns: impl Iterator<Item = String>) -> String {
        let tests: Vec<_> = columns.map(|column| format!("{column} = ?")).collect();
        format!("{} WHERE {}", self.select_all(), tests.join(" AND "))
    }

    /// Takes this many rowids.
    pub(crate) fn delete_rowids(&self, count: usize) -> String {
        format!("{} WHERE {} IN ({})", self.delete_all(), self.columns[0], commas(vec!["?"; count]))
    }

    pub fn delete_all(&self) -> String {
        format!("DELETE FROM {}", self.name)
    }

    /// Takes a key.
    pub fn delete(&self) -> String {
        format!("{} WHERE {}", self.delete_all(), self.has_key(0..))
    }

    /// Takes this many rows. `on_conflict` is `ABORT`, `IGNORE` or `REPLACE`.
    pub fn insert(&self, rows: usize, on_conflict: &str) -> String {
        let row = format!("({})", self.placeholders());
        let (into, rows) = (self.insert_into(on_conflict), commas(vec![row; rows]));
        if self.localized.is_empty() {
            return format!("{into} VALUES {rows}");
        }
        let mut values = Vec::from_iter((1..=self.columns.len()).map(|n| format!("column{n}")));
        for (at, n) in self.localized.iter().zip(self.columns.len() + 1..) {
            values[*at] =
                format!("iif(column{n} ISNULL, {0}, fts5_locale(column{n}, {0}))", values[*at]);
        }
        format!("{into} SELECT {} FROM (VALUES {rows})", commas(values))
    }

    /// Takes a row, and replaces any others that stand in its way.
    pub fn update(&self) -> String {
        let (columns, values) = (commas(&self.columns), self.placeholders());
        let key = self.has_key(self.key.iter().copied());
        format!("UPDATE OR REPLACE {} SET ({columns}) = ({values}) WHERE {key}", self.name)
    }

    /// Takes a row, and inserts it only if the statement before changed none.
    pub fn insert_unless_updated(&self) -> String {
        format!(
            "{} SELECT {} WHERE changes() = 0",
            self.insert_into("REPLACE"),
            self.placeholders()
        )
    }

    fn insert_into(&self, on_conflict: &str) -> String {
        format!("INSERT OR {on_conflict} INTO {}({})", self.name, commas(&self.columns))
    }

    fn placeholders(&self) -> String {
        commas(vec!["?"; self.width()])
    }

    /// The first test uses the index. The second tells 'a' from 'A' under NOCASE, 1 from 1.0, and
    /// in a retyped column '7' from '007'. The third tells 0.0 from -0.0.
    fn has_key(&self, arguments: impl Iterator<Item = usize>) -> String {
        let test = |(&place, argument): (&usize, usize)| {
            let (column, value) = (&self.columns[place], format!("?{}", argument + 1));
            let same = same_value(column, &value);
            // Math functions get a retyped column converted. This one returns it as it was written.
            let written =
                if self.has_rowid() { column.clone() } else { format!("fts5_insttoken({column})") };
            let sign = format!("({value} <> 0 OR atan2({written}, -1) IS atan2({value}, -1))");
            format!("{column} = {value} AND {same} AND {sign}")
        };
        self.key.iter().zip(arguments).map(test).collect::<Vec<_>>().join(" AND ")
    }
}
