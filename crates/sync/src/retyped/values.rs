//! An expression as stock SQLite must have it, for each way in which a home uses a value.

use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::quote;
use tidewater_schema::sql::tokens::Span;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Collation {
    #[default]
    None,
    OfColumn(String),
    Stated(String),
    /// It has none, but its text states `BINARY`, to keep in one that a part of it had to state.
    Masked,
}

impl Collation {
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::None | Self::Masked => None,
            Self::OfColumn(name) | Self::Stated(name) => Some(name),
        }
    }

    pub fn stated(&self) -> Option<Self> {
        matches!(self, Self::Stated(_)).then(|| self.clone())
    }
}

/// What is known of the values that an expression may have.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Kind {
    #[default]
    Computed,
    /// It adds no value that any type would convert.
    Null,
    /// A literal, or a column that is not retyped.
    Plain(Affinity),
    /// Just those of a retyped column.
    Retyped(Affinity),
}

#[derive(Clone, Debug, Default)]
pub struct Value {
    /// To be passed on, or read as text.
    pub written: String,
    /// To be calculated with. A conversion has no affinity or collation.
    pub converted: String,
    /// To be compared, which takes the type's affinity too.
    pub compared: String,
    pub kind: Kind,
    pub affinity: Option<Affinity>,
    pub collation: Collation,
    /// Its name, if it is just a column.
    pub column: Option<String>,
}

impl Value {
    /// One that is the same however it is used.
    pub fn fixed(sql: impl Into<String>) -> Self {
        let written = sql.into();
        Self { converted: written.clone(), compared: written.clone(), written, ..Self::default() }
    }

    /// The same text around each form.
    pub fn within(mut self, before: &str, after: &str) -> Self {
        for sql in [&mut self.written, &mut self.converted, &mut self.compared] {
            *sql = format!("{before}{sql}{after}");
        }
        self
    }

    pub fn converts(&self) -> bool {
        self.written != self.converted
    }

    pub fn retyped(&self) -> Option<Affinity> {
        match self.kind {
            Kind::Retyped(affinity) => Some(affinity),
            _ => None,
        }
    }

    /// To be sorted or grouped by.
    pub fn sorted(&self) -> String {
        self.with_collation(&self.converted)
    }

    /// With both the affinity and the collation of its column.
    pub fn typed(&self) -> String {
        self.with_collation(&self.compared)
    }

    fn with_collation(&self, sql: &str) -> String {
        match &self.collation {
            Collation::OfColumn(name) if self.converts() && !is_binary(name) => collated(sql, name),
            _ => sql.into(),
        }
    }

    /// The collation that SQLite would pick to compare it with `right`, if a conversion hides that.
    pub fn lost_collation<'a>(&'a self, right: &'a Self) -> Option<&'a str> {
        let both = [self, right];
        let names = || both.into_iter().filter_map(|it| it.collation.name());
        let is_lost = both.iter().all(|it| it.collation.stated().is_none())
            && both.iter().any(|it| it.converts())
            && !names().all(is_binary);
        let is_masked = both.iter().any(|it| it.collation == Collation::Masked);
        names().next().filter(|_| is_lost || is_masked)
    }

    /// To be compared with what follows it, whose collation it must state in place of a mask.
    pub fn before<'a>(&self, others: impl IntoIterator<Item = &'a (Span, Self)>) -> String {
        let theirs = others.into_iter().find_map(|it| it.1.collation.name());
        self.compared_by(theirs.filter(|_| self.collation == Collation::Masked))
    }

    /// To be compared, by a collation if one is given.
    pub fn compared_by(&self, collation: Option<&str>) -> String {
        match collation {
            Some(name) => collated(&format!("({})", self.compared), name),
            None => self.compared.clone(),
        }
    }

    pub fn against(&self, left: &Self) -> String {
        self.compared_by(left.lost_collation(self))
    }
}

/// A column of a table, a view or a subquery.
#[derive(Clone, Debug)]
pub struct Field {
    pub name: String,
    pub kind: Kind,
    pub collation: String,
    /// Whether `*` leaves it out.
    pub is_hidden: bool,
}

impl Field {
    pub fn new(name: impl Into<String>, kind: Kind) -> Self {
        Self { name: name.into(), kind, collation: "BINARY".into(), is_hidden: false }
    }

    pub fn of(&self, table: &str) -> Value {
        let name = format!("{}.{}", quote(table), quote(&self.name));
        let mut value = Value {
            kind: self.kind,
            collation: Collation::OfColumn(self.collation.clone()),
            column: Some(self.name.clone()),
            ..Value::fixed(&name)
        };
        if let Kind::Retyped(affinity) = self.kind {
            value.converted = converted(affinity, &name);
            value.compared = with_affinity(affinity, &value.converted);
        }
        if let Kind::Plain(affinity) | Kind::Retyped(affinity) = self.kind {
            value.affinity = Some(affinity);
        }
        value
    }
}

pub fn is_binary(collation: &str) -> bool {
    collation.eq_ignore_ascii_case("BINARY")
}

pub fn collated(sql: &str, collation: &str) -> String {
    format!("({sql} COLLATE {})", quote(collation))
}

/// A bare cast would make 0 of a word, and text of a blob. [`Affinity::convert`] won't do for
/// numbers, as it rounds integers and not every SQLite has the functions that it calls.
pub fn converted(affinity: Affinity, name: &str) -> String {
    let number = format!("CAST({name} AS NUMERIC)");
    let exactly = |class| {
        let cast = format!("CAST({number} AS {class})");
        format!(
            "(CASE WHEN {number} <> +{name} THEN {name} \
             WHEN {number} = {cast} THEN {cast} ELSE {number} END)"
        )
    };
    match affinity {
        Affinity::None => name.into(),
        Affinity::Text => format!("({})", affinity.convert(name)),
        Affinity::Real => exactly("REAL"),
        Affinity::Numeric => exactly("INTEGER"),
    }
}

/// The same value, which converts what it is compared with. A subquery has the affinity of its last
/// `SELECT`.
pub fn with_affinity(affinity: Affinity, sql: &str) -> String {
    match affinity {
        Affinity::None => sql.into(),
        Affinity::Text => format!("(SELECT {sql} UNION ALL SELECT CAST(0 AS TEXT) LIMIT 1)"),
        _ => format!("(SELECT {sql} UNION ALL SELECT CAST(0 AS NUMERIC) LIMIT 1)"),
    }
}

/// As a column of that type would store it.
pub fn stored(kind: Kind, sql: &str) -> String {
    match kind {
        Kind::Retyped(Affinity::Real) => Affinity::Real.convert(&format!("({sql})")),
        Kind::Retyped(affinity) => converted(affinity, &format!("({sql})")),
        _ => sql.into(),
    }
}
