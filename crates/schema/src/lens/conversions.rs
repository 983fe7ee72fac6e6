//! Makes a write to a converted column one write, for a client that has only the old column or the new.
//!
//! A trigger passes such a write on by updating the same row again, which would fire the table's other
//! triggers a second time. So in this client's lens the converting triggers come first and fire no others.
//! SQLite then gives those the row that the converting triggers have left, as if the client had written both columns.

use crate::effects::Write;
use crate::names::{HIDDEN, Names};
use crate::sql::tokens::Span;
use crate::sql::writes::assignments;
use crate::sql::{Edits, Tokens, commas, quote};
use crate::storage::{Storage, StoredTable};
use crate::text::Entry;
use std::collections::BTreeSet;
use tidewater_model::ColumnId;
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::{CONVERTING_TRIGGER, FORMER_TRIGGER, STEPWISE_TRIGGER};

type Columns = BTreeSet<ColumnId>;

/// Changes the triggers among a client's entries.
pub fn join_writes(entries: &mut Vec<Entry>, storage: &Storage, client: &Schema) {
    let names = Names::of(client);
    for stored in &storage.tables {
        let table = Table { stored, names: &names, name: names.table(stored.id) };
        let hidden = format!("{HIDDEN}t{}_c", stored.id);
        if !entries
            .iter()
            .any(|it| it.is_declared_trigger_on(&table.name) && it.sql.contains(&hidden))
        {
            continue;
        }
        let Some(changes) = table.changes(entries) else { continue };
        let mut converting = Vec::new();
        for (at, entry) in changes.into_iter().rev() {
            match entry.name.starts_with(CONVERTING_TRIGGER) {
                true => {
                    entries.remove(at);
                    converting.push(entry);
                }
                false => entries[at] = entry,
            }
        }
        // SQLite fires the last trigger first.
        entries.extend(converting.into_iter().rev());
    }
}

struct Table<'a> {
    stored: &'a StoredTable,
    names: &'a Names,
    name: String,
}

/// One of a table's triggers that some version declared.
struct Trigger<'a> {
    /// Its place among the entries.
    at: usize,
    entry: &'a Entry,
    tokens: Tokens<'a>,
    write: Write,
    is_after: bool,
    /// The columns after `UPDATE OF`.
    list: Option<Span>,
}

/// What a trigger does that only computes some columns of its own row from others.
struct Conversion {
    inputs: Columns,
    outputs: Columns,
}

impl<'a> Trigger<'a> {
    fn read(at: usize, entry: &'a Entry) -> Self {
        let tokens = Tokens::new(&entry.sql);
        let head = tokens.until(3, |at| tokens.is(at, "ON"));
        let list = head.clone().find(|at| tokens.is(*at, "OF")).map(|of| of + 1..head.end);
        let (write, is_after) = (Write::firing(&entry.sql), tokens.is(3, "AFTER"));
        Self { at, entry, tokens, write, is_after, list }
    }

    fn writes(&self) -> bool {
        let tokens = &self.tokens;
        let mut starts = tokens.all().filter(|at| tokens.follows(*at, &["BEGIN", ";"]));
        starts.any(|at| tokens.is_any(at, &["INSERT", "REPLACE", "UPDATE", "DELETE"]))
    }

    fn edited(&self, prefix: Option<&str>, edit: impl FnOnce(&mut Edits)) -> (usize, Entry) {
        let (mut edits, mut name) = (Edits::new(&self.tokens), self.entry.name.clone());
        if let Some(prefix) = prefix {
            name = format!("{prefix}_{name}");
            edits.replace(2..3, format!(" {} ", quote(&name)));
        }
        edit(&mut edits);
        (self.at, Entry { name, sql: edits.apply(self.tokens.all()), ..self.entry.clone() })
    }
}

impl Table<'_> {
    fn name_of(&self, column: ColumnId) -> String {
        self.names.column(self.stored.id, column)
    }

    fn is_hidden(&self, column: ColumnId) -> bool {
        self.name_of(column).starts_with(HIDDEN)
    }

    fn column(&self, name: &str) -> Option<ColumnId> {
        let mut all = self.stored.columns.iter().map(|it| it.id);
        all.find(|it| self.name_of(*it).eq_ignore_ascii_case(name))
    }

    fn columns_in(&self, tokens: &Tokens, span: Span) -> Columns {
        span.filter(|at| !tokens.is_literal(*at))
            .filter_map(|at| self.column(&tokens.name(at)))
            .collect()
    }

    /// The entries to change, in order. `None` if the table is to keep SQLite's own behaviour.
    fn changes(&self, entries: &[Entry]) -> Option<Vec<(usize, Entry)>> {
        let all = entries.iter().enumerate().filter(|it| it.1.is_declared_trigger_on(&self.name));
        let all = all.map(|(at, it)| Trigger::read(at, it)).filter(|it| it.write != Write::Delete);
        let all = Vec::from_iter(all.map(|it| (self.conversion(&it), it)));
        let goes_back = |one: &Conversion| {
            let mut others = all.iter().filter_map(|it| it.0.as_ref());
            others.any(|it| {
                !it.inputs.is_disjoint(&one.outputs) && !it.outputs.is_disjoint(&one.inputs)
            })
        };
        // A declared trigger with no way back may be any rule of the newest version's. It converts only if the
        // client can't see its result, and no trigger waits for the update that writes that.
        let is_hidden = |it: &Conversion| it.outputs.iter().all(|it| self.is_hidden(*it));
        let (hiding, rest): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| it.0.as_ref().is_some_and(is_hidden));
        let results = hiding.iter().flat_map(|it| &it.0).flat_map(|it| it.outputs.iter().copied());
        let results = Columns::from_iter(self.stored.with_generated_from(results.collect()));
        let is_awaited = rest.iter().any(|(_, it)| {
            it.write == Write::Update
                && !self.columns_in(&it.tokens, it.tokens.all()).is_disjoint(&results)
        });
        let is_unseen = |it: &Conversion| is_hidden(it) && !is_awaited;
        let (mut converting, mut others) = (Vec::new(), Vec::new());
        for (conversion, trigger) in &all {
            let is_former = trigger.entry.name.starts_with(FORMER_TRIGGER);
            match conversion.as_ref().filter(|it| is_former || goes_back(it) || is_unseen(it)) {
                Some(conversion) => converting.push((conversion, trigger)),
                None => others.push(trigger),
            }
        }
        if converting.is_empty() || others.is_empty() {
            return None;
        }
        let outputs = converting.iter().flat_map(|it| it.0.outputs.iter().copied());
        let outputs = Columns::from_iter(self.stored.with_generated_from(outputs.collect()));
        let uses_outputs =
            |it: &Trigger| !self.columns_in(&it.tokens, it.tokens.all()).is_disjoint(&outputs);
        // It runs before the converted value exists. An update's test can see that in a second step, and at
        // worst refuses the write. Any other would leave the table's triggers with different accounts of it.
        let is_blind = |it: &&Trigger| !it.is_after && uses_outputs(it);
        if others
            .iter()
            .copied()
            .filter(is_blind)
            .any(|it| it.write == Write::Insert || it.writes())
        {
            return None;
        }
        let renamed = converting.iter().map(|it| it.1.edited(Some(CONVERTING_TRIGGER), |_| {}));
        let mut changes = Vec::from_iter(renamed);
        for trigger in others.into_iter().filter(|it| uses_outputs(it)) {
            changes.push(match trigger.is_after {
                true => self.with_longer_list(trigger, &converting)?,
                false => trigger.edited(Some(STEPWISE_TRIGGER), |_| {}),
            });
        }
        changes.sort_by_key(|it| it.0);
        Some(changes)
    }

    /// `None` for any other trigger, and for one whose columns the client knows.
    fn conversion(&self, trigger: &Trigger) -> Option<Conversion> {
        let tokens = &trigger.tokens;
        let mut at = tokens.until(3, |at| tokens.is(at, "BEGIN")).end + 1;
        let statement = tokens.until(at, |_| false);
        (trigger.is_after && tokens.is(statement.end + 1, "END")).then_some(())?;
        let is_own = tokens.eat(&mut at, &["UPDATE"])
            && tokens.eat_name(&mut at).eq_ignore_ascii_case(&self.name)
            && tokens.eat(&mut at, &["SET"]);
        let assignments = is_own.then(|| assignments(tokens, at))?;
        let filter = assignments.last()?.1.end;
        (tokens.is(filter, "WHERE") && self.picks_own_row(tokens, filter..statement.end))
            .then_some(())?;

        let outputs = assignments.iter().flat_map(|it| &it.0).map(|it| self.column(it));
        let (outputs, mut inputs) = (outputs.collect::<Option<Columns>>()?, Columns::new());
        for (_, assignment) in assignments {
            let mut read = &self.columns_in(tokens, assignment) - &outputs;
            read.retain(|it| !self.stored.primary_key.contains(it));
            (!read.is_empty()).then(|| inputs.extend(read))?;
        }
        let has_hidden = inputs.iter().chain(&outputs).any(|it| self.is_hidden(*it));
        has_hidden.then_some(Conversion { inputs, outputs })
    }

    fn picks_own_row(&self, tokens: &Tokens, filter: Span) -> bool {
        let pins = |name: &str| {
            tokens.level(filter.clone()).any(|at| {
                let is_row = |at| tokens.names(at, "new") || tokens.names(at, "old");
                let is_rows =
                    |at| is_row(at) && tokens.is(at + 1, ".") && tokens.names(at + 2, name);
                tokens.is_any(at, &["=", "==", "IS"])
                    && tokens.names(at - 1, name)
                    && (is_rows(at + 1) || is_rows(at - 3))
            })
        };
        let key = &self.stored.primary_key;
        !tokens.level(filter.clone()).any(|at| tokens.is(at, "OR"))
            && (["rowid", "_rowid_", "oid"].into_iter().any(pins)
                || !key.is_empty() && key.iter().all(|it| pins(&self.name_of(*it))))
    }

    /// Has a trigger on updates of a converted column fire for the updates that set off its conversion.
    /// `None` if other updates set that off too, so that no list of columns stands for it.
    fn with_longer_list(
        &self,
        trigger: &Trigger,
        converting: &[(&Conversion, &Trigger)],
    ) -> Option<(usize, Entry)> {
        let list_of = |it: &Trigger| Some(self.columns_in(&it.tokens, it.list.clone()?));
        let listed = list_of(trigger).unwrap_or_default();
        let mut all = listed.clone();
        for _ in converting {
            for (conversion, own) in converting.iter().filter(|it| it.1.write == Write::Update) {
                if !conversion.outputs.is_disjoint(&all) {
                    let firing = &list_of(own)? - &conversion.outputs;
                    all.extend(firing.is_subset(&conversion.inputs).then_some(firing)?);
                }
            }
        }
        let added = commas(all.difference(&listed).map(|it| quote(&self.name_of(*it))));
        Some(trigger.edited(None, |edits| {
            if let Some(list) = trigger.list.clone().filter(|_| all != listed) {
                edits.surround(list, "", format!(", {added} "));
            }
        }))
    }
}
