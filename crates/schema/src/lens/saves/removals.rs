//! Clears what a newer table or search index holds of a replaced row, or else refuses the `REPLACE`.
//!
//! SQLite fires no delete's trigger for such a row. If the insert's triggers then make its entries again, the old
//! ones would stay beside them.

use super::{Judged, Table, Target, is_row};
use crate::effects::Write;
use crate::keys::{ForeignKey, UniqueKey};
use crate::sql::Tokens;
use crate::sql::insert::Insert;
use crate::sql::trigger::{Step, TriggerText};
use crate::storage::TreeKey;
use crate::text::Entry;
use tidewater_model::ColumnId;
use tidewater_sqlite::replacing::{BEFORE_REPLACE, OnReplace};

/// What a `REPLACE` does about a table's triggers for deletes.
pub struct Removals {
    /// By their places among the entries.
    pub marks: Vec<(usize, OnReplace)>,
    /// Refuses it where firing one would lose something.
    pub guard: Option<Entry>,
    /// Whether each one that writes what the client can't see has a mark.
    pub is_whole: bool,
}

impl Table<'_> {
    /// `all` are its triggers.
    pub(super) fn removals(&self, entries: &[Entry], all: &[Judged]) -> Removals {
        let (mut marks, mut tests, mut is_whole) = (Vec::new(), String::new(), true);
        for it in all.iter().filter(|it| it.fired_by == Write::Delete && !it.targets.is_empty()) {
            let trigger = TriggerText::read(&entries[it.at].sql);
            let sharing =
                Vec::from_iter(all.iter().filter(|other| !other.targets.is_disjoint(&it.targets)));
            let is_filled = |target: &Target| {
                sharing.iter().any(|it| it.fired_by == Write::Insert && it.targets.contains(target))
            };
            let loses_nothing = |step: &Step| match &step.target {
                Some((Write::Delete, name)) if self.named(name).is_some() => {
                    self.is_remade(&name.to_ascii_lowercase(), entries, all)
                        && (triggers_on(entries, name).next().is_none()
                            || self.goes_by_key(&trigger.tokens))
                }
                _ => true,
            };
            let is_remade =
                it.targets.iter().all(is_filled) && trigger.steps.iter().all(loses_nothing);
            if !is_remade && self.goes_by_key(&trigger.tokens) {
                let steps = trigger.steps.iter();
                tests.extend(steps.filter_map(|it| self.parting_test(&trigger, it, &is_filled)));
            }
            let heeds_saves = |it: &&Judged| {
                matches!(it.mark(all), Some(OnReplace::SkipsSaves | OnReplace::TakesSaves))
            };
            // A trigger that passes the delete back would take a saved row.
            let is_watched = |it: &Target| triggers_on(entries, &it.0).next().is_some();
            let only_adds = |step: &Step| match &step.target {
                Some((write, name)) => {
                    *write == Write::Insert
                        && step.assignments.is_empty()
                        && self.named(name).is_some()
                }
                None => false,
            };
            // It notes that a key is gone, and takes nothing away.
            let leaves_tombstone = trigger.steps.iter().all(only_adds)
                && self.goes_by_key(&trigger.tokens)
                && !it.targets.iter().any(|it| is_filled(it) || is_watched(it));
            match () {
                () if !it.is_unseen() => is_whole = false,
                () if leaves_tombstone => marks.push((it.at, OnReplace::ClearsMoved)),
                // The update's triggers alone keep the table's own columns up.
                () if !is_remade || it.is_own => marks.push((it.at, OnReplace::Skips)),
                () if sharing.iter().any(heeds_saves) || it.targets.iter().any(is_watched) => {
                    marks.push((it.at, OnReplace::ClearsMoved));
                }
                () => marks.push((it.at, OnReplace::Clears)),
            }
        }
        let name = format!("{BEFORE_REPLACE}{}", self.stored.id);
        let guard = (!tests.is_empty()).then(|| self.trigger(name, "AFTER UPDATE", &tests));
        Removals { marks, guard, is_whole }
    }

    /// Whether another table has no more of a row than this one's triggers give it, and give it again at each change.
    pub(super) fn is_remade(&self, name: &str, entries: &[Entry], all: &[Judged]) -> bool {
        let Some(other) = self.named(name) else { return false };
        let gives_all = |TriggerText { tokens, steps, .. }: &TriggerText| {
            let inserts = steps.iter().filter_map(|it| Insert::at(tokens, it.span.start));
            inserts.filter(|it| it.table.eq_ignore_ascii_case(name)).any(|insert| {
                let mut own = other.stored.columns.iter().filter(|it| {
                    it.generated.is_none() && other.stored.key != TreeKey::RowidAlias(it.id)
                });
                own.all(|it| other.is_given(&insert, tokens, it.id))
            })
        };
        let on = |table| triggers_on(entries, table).map(|it| it.1);
        let target = (name.to_owned(), None);
        all.iter().any(|it| it.fired_by == Write::Update && it.targets.contains(&target))
            && on(&self.name).any(|it| it.fired_by == Write::Insert && gives_all(&it))
            && ForeignKey::all(self.storage).all(|it| it.parent != other.stored.id)
            && on(name).all(|it| it.fired_by != Write::Delete || other.goes_by_key(&it.tokens))
    }

    /// Whether a trigger reads no more of its row than the primary key.
    fn goes_by_key(&self, tokens: &Tokens) -> bool {
        let mut of_row =
            tokens.all().filter(|at| tokens.follows(*at, &["."]) && is_row(tokens, at - 2));
        !self.stored.primary_key.is_empty() && !of_row.any(|at| self.is_value(tokens, at))
    }

    /// Refuses another key for a row while this step would delete some of its entries. A copy that has another
    /// unique key needs none, as the `REPLACE` finds its row by that.
    fn parting_test(
        &self,
        TriggerText { tokens, .. }: &TriggerText,
        step: &Step,
        is_filled: &dyn Fn(&Target) -> bool,
    ) -> Option<String> {
        let (_, name) = step.target.as_ref().filter(|it| it.0 == Write::Delete)?;
        let other = self.named(name).filter(|_| self.is_unseen(name, None))?;
        let follows = is_filled(&(name.to_ascii_lowercase(), None)) && other.has_other_key();
        (!follows && step.span.clone().any(|at| is_row(tokens, at))).then_some(())?;
        let rows = tokens.text(step.span.start + 1..step.span.end);
        Some(self.refusal(&self.stored.primary_key, &format!("SELECT 1 {rows}")))
    }

    fn has_other_key(&self) -> bool {
        let primary = UniqueKey::over(self.stored, &self.stored.primary_key);
        UniqueKey::all(self.storage, self.stored).any(|it| Some(it.0) != primary)
    }

    fn is_given(&self, insert: &Insert, tokens: &Tokens, column: ColumnId) -> bool {
        let name = self.names.column(self.stored.id, column);
        insert.columns(tokens).is_none_or(|all| all.iter().any(|it| it.eq_ignore_ascii_case(&name)))
    }
}

pub fn triggers_on<'a>(
    entries: &'a [Entry],
    table: &'a str,
) -> impl Iterator<Item = (usize, TriggerText<'a>)> {
    let own = entries.iter().enumerate().filter(|it| it.1.is_declared_trigger_on(table));
    own.map(|(at, it)| (at, TriggerText::read(&it.sql)))
}
