//! The parts of a `CREATE TRIGGER`.

use super::insert::Insert;
use super::tokens::Span;
use super::writes::assignments;
use super::{Edits, Tokens, commas};
use crate::effects::Write;

pub struct TriggerText<'a> {
    pub tokens: Tokens<'a>,
    pub fired_by: Write,
    pub is_after: bool,
    pub steps: Vec<Step>,
}

/// One statement of a trigger's body.
pub struct Step {
    /// Without its semicolon.
    pub span: Span,
    /// How it writes which table. `None` for a `SELECT`.
    pub target: Option<(Write, String)>,
    /// Those of an update or an upsert, each with the columns that it sets.
    pub assignments: Vec<(Vec<String>, Span)>,
}

impl<'a> TriggerText<'a> {
    pub fn read(sql: &'a str) -> Self {
        let tokens = Tokens::new(sql);
        let is_begin = |at| tokens.is(at, "BEGIN") && !tokens.follows(at, &[".", "OF", ","]);
        let (mut at, mut steps) = (tokens.until(3, is_begin).end + 1, Vec::new());
        while at + 1 < tokens.all().end {
            let span = tokens.until(at, |_| false);
            at = span.end + 1;
            steps.push(Step::read(&tokens, span));
        }
        Self { fired_by: Write::firing(sql), is_after: tokens.is(3, "AFTER"), tokens, steps }
    }

    /// The trigger with a further condition, under which it doesn't run.
    pub fn unless(&self, condition: &str) -> String {
        let begin = self.steps.first().map_or(0, |it| it.span.start - 1);
        let when = self.tokens.level(0..begin).find(|at| self.tokens.is(*at, "WHEN"));
        let mut edits = Edits::new(&self.tokens);
        match when {
            Some(at) => edits.surround(at + 1..begin, format!(" NOT ({condition}) AND ("), ") "),
            None => edits.replace(begin..begin, format!(" WHEN NOT ({condition}) ")),
        }
        edits.apply(self.tokens.all())
    }

    /// The trigger with only those writes that `keeps` picks, by their table and, in an update, their
    /// column. `None` if that leaves none.
    pub fn only(&self, keeps: impl Fn(&str, Option<&str>) -> bool) -> Option<String> {
        self.narrowed(keeps, false)
    }

    /// Likewise, but with its `SELECT`s, which may raise errors.
    pub fn only_with_tests(&self, keeps: impl Fn(&str, Option<&str>) -> bool) -> Option<String> {
        self.narrowed(keeps, true)
    }

    fn narrowed(
        &self,
        keeps: impl Fn(&str, Option<&str>) -> bool,
        keeps_tests: bool,
    ) -> Option<String> {
        let (mut edits, mut has_any) = (Edits::new(&self.tokens), false);
        for Step { span, target, assignments } in &self.steps {
            let is_kept = match target {
                Some((Write::Update, table)) => {
                    let kept = assignments
                        .iter()
                        .filter(|it| it.0.iter().all(|it| keeps(table, Some(it))));
                    let kept = commas(kept.map(|it| self.tokens.text(it.1.clone())));
                    if !kept.is_empty() {
                        let list = assignments[0].1.start..assignments.last()?.1.end;
                        edits.replace(list, format!(" {kept} "));
                    }
                    !kept.is_empty()
                }
                Some((_, table)) => keeps(table, None),
                None if keeps_tests => continue,
                None => false,
            };
            if !is_kept {
                edits.replace(span.start..span.end + 1, " ");
            }
            has_any |= is_kept;
        }
        has_any.then(|| edits.apply(self.tokens.all()))
    }
}

impl Step {
    fn read(tokens: &Tokens, span: Span) -> Self {
        let (start, name) = (span.start, |mut at: usize| tokens.eat_name(&mut at));
        let target = match Insert::at(tokens, start) {
            Some(insert) => Some((Write::Insert, insert.table)),
            None if tokens.is(start, "DELETE") => Some((Write::Delete, name(start + 2))),
            None if !tokens.is(start, "UPDATE") => None,
            None if tokens.is(start + 1, "OR") => Some((Write::Update, name(start + 3))),
            None => Some((Write::Update, name(start + 1))),
        };
        let lists = tokens.level(span.clone()).filter(|at| tokens.is(*at, "SET"));
        Self {
            assignments: lists.flat_map(|at| assignments(tokens, at + 1)).collect(),
            span,
            target,
        }
    }
}
