//! The foreign keys that DDL may not make, and those that it must not set off.

use super::Runner;
use crate::meter::Stop;
use crate::shape::Shape;
use tidewater_model::Code;
use tidewater_schema::sql::Tokens;

/// Alembic copies a table to this name and its own, drops it, and renames the copy.
const ALEMBICS_COPY: &str = "_alembic_tmp_";

impl Runner<'_, '_> {
    /// An index writes its shadow tables with no regard for children, so a key to one wouldn't hold.
    pub(super) fn refuse_shadow_parents(&self, before: &Shape, after: &Shape) -> Result<(), Stop> {
        let keys = self.keys_to_shadows(after);
        if keys == 0 || self.connection.key.settings.loading || keys <= self.keys_to_shadows(before)
        {
            return Ok(());
        }
        let message = "a foreign key can't refer to a table behind a full-text index or an R*Tree: \
                       refer to an ordinary table";
        Err(Code::BadRequest.error(message).into())
    }

    fn keys_to_shadows(&self, shape: &Shape) -> usize {
        let (own, lens) =
            (&shape.own.followed.schema.tables, self.host.capture.borrow().lens.clone());
        let of_app = lens.iter().flat_map(|lens| lens.tables()).filter(|it| it.shadow);
        let mut shadows = Vec::from_iter(of_app.map(|it| it.name.as_str()));
        shadows.extend(own.iter().filter(|it| it.shadow).map(|it| it.name.as_str()));
        let keys = own.iter().filter(|_| !shadows.is_empty()).map(|table| {
            let tokens = Tokens::new(&table.sql);
            let parents = tokens.all().filter(|at| tokens.follows(*at, &["REFERENCES"]));
            parents.filter(|at| shadows.iter().any(|name| tokens.names(*at, name))).count()
        });
        keys.sum()
    }

    /// Whether it drops a table that Alembic is rebuilding, which counts on foreign keys being off.
    pub(super) fn drops_to_rebuild(&self, ddl: &str) -> bool {
        let Some(start) = Tokens::starts(ddl, 8).next() else { return false };
        let (tokens, mut at) = (Tokens::new(start), 0);
        tokens.eat(&mut at, &["DROP", "TABLE"]) && {
            let copy = format!("{ALEMBICS_COPY}{}", tokens.eat_name(&mut at));
            self.shape().own.followed.schema.table_named(&copy).is_some()
        }
    }
}
