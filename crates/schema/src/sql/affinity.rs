//! What a declared type means: how SQLite converts a value to it, and what a lock lets it hold.

use tidewater_model::StorageClass::{self, Blob, Integer, Real, Text};

/// INTEGER and NUMERIC affinity store every value alike, so they are one here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Affinity {
    None,
    Text,
    Numeric,
    Real,
}

fn mentions(declared_type: &str, parts: &[&str]) -> bool {
    let upper = declared_type.to_ascii_uppercase();
    parts.iter().any(|part| upper.contains(part))
}

impl Affinity {
    /// By the rules of <https://sqlite.org/datatype3.html>.
    pub fn of(declared_type: &str, strict: bool) -> Self {
        let has = |parts| mentions(declared_type, parts);
        if has(&["INT"]) {
            Self::Numeric
        } else if has(&["CHAR", "CLOB", "TEXT"]) {
            Self::Text
        } else if has(&["BLOB"]) || declared_type.is_empty() || (strict && has(&["ANY"])) {
            Self::None
        } else if has(&["REAL", "FLOA", "DOUB"]) {
            Self::Real
        } else {
            Self::Numeric
        }
    }

    /// A type that has this affinity.
    pub fn declared(self) -> &'static str {
        match self {
            Self::None => "",
            Self::Text => "TEXT",
            Self::Numeric => "NUMERIC",
            Self::Real => "REAL",
        }
    }

    /// What goes on either side of a value to have it as a column with this affinity would store it.
    /// The hooks in `sqlite/src/retyped` carry these casts out.
    pub fn casting(self) -> [&'static str; 2] {
        match self {
            Self::None => ["", ""],
            Self::Text => [" CAST(", " AS __hidden__TEXT) "],
            Self::Numeric => [" CAST(", " AS __hidden__NUMB) "],
            Self::Real => [" CAST(", " AS __hidden__REAL) "],
        }
    }

    pub fn stored(self, value: &str) -> String {
        self.casting().join(value)
    }

    /// As [`Affinity::stored`], in SQL that stock SQLite runs too. It repeats `value`.
    ///
    /// Comparing with a cast gives the other side numeric affinity, so the two are equal just when
    /// the whole of `value` is a number. Two whole numbers stay reals: -0.0, which only `atan2`
    /// tells from 0.0, and the least integer when it is text that spells a real.
    pub fn convert(self, value: &str) -> String {
        let number = format!("CAST({value} AS NUMERIC)");
        let real = format!("CAST({value} AS REAL)");
        let whole = format!("CAST({number} AS INTEGER)");
        match self {
            Self::None => value.to_owned(),
            Self::Text => format!(
                "CASE WHEN typeof({value}) IN ('integer', 'real') \
                 THEN CAST({value} AS TEXT) ELSE {value} END"
            ),
            Self::Real => {
                format!("CASE WHEN {number} = +{value} THEN {real} ELSE {value} END")
            }
            Self::Numeric => format!(
                "CASE WHEN {number} <> +{value} THEN {value} \
                 WHEN {number} = 0 AND atan2({real}, -1) < 0 AND {value} GLOB '*[.eE]*' THEN {real} \
                 WHEN {number} = {whole} \
                 AND ({whole} > -9223372036854775808 OR typeof({value}) <> 'text') THEN {whole} \
                 ELSE {number} END"
            ),
        }
    }
}

/// The storage classes that a column of this type may be given in a locked app, beside NULL.
pub fn allowed_classes(declared_type: &str) -> &'static [StorageClass] {
    let has = |parts| mentions(declared_type, parts);
    match Affinity::of(declared_type, false) {
        _ if declared_type.is_empty() || declared_type.eq_ignore_ascii_case("ANY") => {
            &StorageClass::ALL
        }
        Affinity::None => &[Blob],
        Affinity::Text => &[Text],
        Affinity::Real => &[Real],
        Affinity::Numeric if has(&["INT", "BOOL"]) => &[Integer],
        Affinity::Numeric if has(&["NUM", "DEC"]) => &[Integer, Real],
        Affinity::Numeric if has(&["DATE", "TIME"]) => &[Integer, Real, Text],
        // SQLite gives names such as JSON or UUID no meaning, so neither does a lock.
        Affinity::Numeric => &StorageClass::ALL,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversions_match_what_sqlite_stores() {
        let values = "NULL|7|7.0|7.5|1e300|9e999|'7'|'007'|' 7 '|'7.0'|'7.50'|'1e3'|'1e'|'7a'|''|\
            '0x10'|'-0'|-0.0|0.0|'-0.0'|x'37'|x''|'9223372036854775807'|'9223372036854775808'|\
            -9223372036854775808|-9223372036854775808.0|9007199254740993|4e18|'4e18'|0.1 + 0.2|\
            '0.0'|'-0e0'|'-0.'|'-00'|'-1e-999'|'-9223372036854775808'|'-9223372036854775808.0'";
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        for declared in ["INTEGER", "DECIMAL(9, 2)", "REAL", "VARCHAR(3)", "BLOB"] {
            for value in values.split('|') {
                let affinity = Affinity::of(declared, false);
                let (ours, cast) =
                    (affinity.convert(&format!("({value})")), affinity.stored(value));
                let sql = format!(
                    "DROP TABLE IF EXISTS t; CREATE TABLE t(theirs {declared}, ours, hooked); \
                     INSERT INTO t VALUES ({value}, {ours}, {cast})"
                );
                connection.execute_batch(&sql).unwrap();
                let differs = "SELECT 1 FROM t WHERE quote(ours) <> quote(theirs) OR quote(hooked) <> quote(theirs)";
                assert!(
                    !connection.prepare(differs).unwrap().exists([]).unwrap(),
                    "{value} as {declared}"
                );
            }
        }
    }
}
