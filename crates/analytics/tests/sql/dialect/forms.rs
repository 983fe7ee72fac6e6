//! Draws queries from the forms in `forms/`. A line there is one of these:
//!
//! - `kind = a ¦ b`: values of a kind, which are used as they are.
//! - `kind: text`: a form of a kind. `{int}` and `{int2}` in it each stand for one draw of `int`.
//! - `kind: text => other`: the same, where the oracle needs other words for it.
//!
//! The kinds `query` and `ordered` are whole queries, and `duckdb` is one that DuckDB judges.

use rand::prelude::*;
use std::collections::BTreeMap;

const FILES: [&str; 5] = [
    include_str!("forms/numbers.txt"),
    include_str!("forms/text.txt"),
    include_str!("forms/times.txt"),
    include_str!("forms/logic.txt"),
    include_str!("forms/queries.txt"),
];
/// The kinds that can be selected. `any` has forms that aren't put inside others.
const SHOWN_AS_THEY_ARE: [&str; 6] = ["int", "num", "real", "text", "bool", "any"];
const SHOWN_AS_TEXT: [&str; 7] = ["date", "time", "ts", "tz", "span", "json", "bytes"];
const WHOLE: [&str; 3] = ["query", "ordered", "duckdb"];

#[derive(Clone, Copy)]
pub struct Form {
    pub kind: &'static str,
    pub ours: &'static str,
    theirs: &'static str,
}

pub struct Query {
    pub form: Form,
    pub ours: String,
    pub theirs: String,
    /// Whether it is one operation on plain values, which leaves no choice of what to compute.
    pub is_single: bool,
}

#[derive(Default)]
pub struct Forms {
    values: BTreeMap<&'static str, Vec<&'static str>>,
    forms: Vec<Form>,
}

impl Forms {
    pub fn read() -> Self {
        let mut all = Self::default();
        let lines = FILES.into_iter().flat_map(str::lines);
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let (kind, rest) = line.split_once(' ').unwrap();
            if let Some(kind) = kind.strip_suffix(':') {
                let (ours, theirs) = rest.split_once(" => ").unwrap_or((rest, rest));
                all.forms.push(Form { kind, ours, theirs });
            } else {
                all.values.entry(kind).or_default().extend(rest[2..].split(" ¦ "));
            }
        }
        all
    }

    pub fn values(&self, kind: &str) -> Option<&[&'static str]> {
        self.values.get(kind).map(Vec::as_slice)
    }

    /// The forms that a query can be made of.
    pub fn outermost(&self) -> Vec<Form> {
        let kinds = [&SHOWN_AS_THEY_ARE[..], &SHOWN_AS_TEXT, &WHOLE].concat();
        self.forms.iter().filter(|form| kinds.contains(&form.kind)).copied().collect()
    }

    pub fn query(&self, form: Form, depth: u32, random: &mut StdRng) -> Query {
        let depth = if form.kind == "duckdb" { 0 } else { depth };
        let [ours, theirs] = self.fill(form, depth, random).map(|sql| match form.kind {
            kind if WHOLE.contains(&kind) => sql,
            kind if SHOWN_AS_TEXT.contains(&kind) => format!("SELECT id, ({sql})::text FROM t"),
            _ => format!("SELECT id, {sql} FROM t"),
        });
        let may_skip = ["CASE", "coalesce", "NULL", "{any"].iter().any(|it| ours.contains(it));
        Query {
            form,
            ours,
            theirs,
            is_single: depth == 0 && !WHOLE.contains(&form.kind) && !may_skip,
        }
    }

    fn fill(&self, form: Form, depth: u32, random: &mut StdRng) -> [String; 2] {
        let mut texts = [form.ours, form.theirs].map(String::from);
        let holes = form.ours.split('{').skip(1).filter_map(|rest| Some(rest.split_once('}')?.0));
        for hole in holes {
            let kind = hole.trim_end_matches(|it: char| it.is_ascii_digit());
            let Some(drawn) = self.draw(kind, depth, random) else { continue };
            for (text, drawn) in texts.iter_mut().zip(drawn) {
                *text = text.replace(&format!("{{{hole}}}"), &drawn);
            }
        }
        texts
    }

    /// Braces around anything but a kind are part of the SQL.
    fn draw(&self, kind: &str, depth: u32, random: &mut StdRng) -> Option<[String; 2]> {
        let form = self.forms.iter().filter(|form| form.kind == kind).choose(random);
        match (form, self.values(kind)) {
            // A kind with no values is a piece of syntax, and gets no brackets.
            (Some(form), None) => Some(self.fill(*form, depth, random)),
            (Some(form), Some(_)) if depth > 0 && random.random_ratio(2, 3) => {
                Some(self.fill(*form, depth - 1, random).map(|it| format!("({it})")))
            }
            (_, values) => Some([*values?.choose(random)?; 2].map(String::from)),
        }
    }
}
