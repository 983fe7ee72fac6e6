//! Expressions over a stored table's columns, computed from values that are not in its rows.

use crate::keys::marked;
use crate::sql::definition::ClauseKind;
use crate::sql::{Edits, Tokens};
use crate::storage::{StoredColumn, StoredTable};

impl StoredColumn {
    /// A generated column's expression, as a template in one spelling. It lacks what
    /// [converts](crate::sql::type_tests::converting) its retyped inputs, so those must come converted.
    pub fn formula(&self) -> Option<String> {
        let mut clauses = self.clauses.iter().filter(|it| it.kind == ClauseKind::Generated);
        let tokens = Tokens::new(&clauses.find(|it| it.template.contains('('))?.template);
        let inside = tokens.inside(tokens.all().find(|at| tokens.is(*at, "("))?);
        let mut words = Vec::new();
        for word in inside.map(|at| tokens.word(at)) {
            let is_quoted = word.starts_with(['"', '\'']);
            words.push(if is_quoted { word.to_owned() } else { word.to_ascii_uppercase() });
            if let [.., call, open, value, comma, null, close] = &words[..]
                && [call, open, comma, null, close] == ["NULLIF", "(", ",", "NULL", ")"]
            {
                let value = value.clone();
                words.splice(words.len() - 6.., [value]);
            }
        }
        Some(words.join(" "))
    }
}

impl StoredTable {
    pub fn named_in(&self, template: &str) -> Vec<&StoredColumn> {
        let mark = |column: &StoredColumn| crate::names::column_mark(self.id, column.id);
        self.columns.iter().filter(|it| template.contains(&mark(it))).collect()
    }

    /// The ordinary columns that a template reads, through generated ones too.
    pub fn inputs(&self, template: &str) -> Vec<&StoredColumn> {
        let named = self.named_in(template);
        let is_read = |column: &&StoredColumn| {
            let reached = self.with_generated_from(vec![column.id]);
            named.iter().any(|it| reached.contains(&it.id))
        };
        self.columns.iter().filter(|it| it.generated.is_none()).filter(is_read).collect()
    }

    /// An expression in parentheses, with SQL from `value` in place of each column. That is also told
    /// where the column stands.
    pub fn with_values(
        &self,
        template: &str,
        value: impl Fn(&StoredColumn, &Tokens, usize) -> String,
    ) -> String {
        let tokens = Tokens::new(template);
        let mut edits = Edits::new(&tokens);
        for at in tokens.all() {
            if let Some(column) = marked(self, tokens.word(at)) {
                // An index's filter may name the table too.
                let mut start = at;
                while tokens.follows(start, &["."]) {
                    start -= 2;
                }
                edits.replace(start..at + 1, format!(" {} ", value(column, &tokens, at)));
            }
        }
        format!("({})", edits.apply(tokens.all()))
    }
}
