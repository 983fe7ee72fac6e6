//! Lets a statement go ahead of an upgrade that is put off, if their order makes no difference.

use super::{Failure, Runner};
use crate::Writes;
use crate::connection::Statement;
use crate::meter::Stop;
use crate::syntax::{self, Kind};
use tidewater_schema::sql::{Tokens, mentions};
use tidewater_schema::{Access, Tables};

impl Runner<'_, '_> {
    pub(super) fn check_order(&self, statement: &Statement, sql: &str) -> Result<(), Failure> {
        let upgrade = match (&self.rules.unsettled, &self.rules.writes) {
            // Nothing says what the upgrade has changed through the database's own triggers and keys.
            (Some(upgrade), _) if self.host.draft.borrow().header.has_own_schema => {
                return Err(Stop::Refused(upgrade.refusal.clone()).into());
            }
            // An insert moves a counter, in a table that has no id.
            (Some(upgrade), _)
                if !upgrade.access.inserts.is_empty()
                    && self.parsing(sql, || mentions(sql, "sqlite_sequence"))? =>
            {
                return Err(Stop::Refused(upgrade.refusal.clone()).into());
            }
            (Some(upgrade), _) => upgrade,
            (None, Writes::Beneath(upgrade))
                if statement.writes
                    && self.parsing(sql, || mentions(sql, "sqlite_sequence"))? =>
            {
                return Err(Stop::Refused(upgrade.refusal.clone()).into());
            }
            (None, Writes::Beneath(upgrade)) if statement.writes => upgrade,
            _ => return Ok(()),
        };
        if statement.kind == Kind::Ddl && self.may_hinder_upgrade(sql)? {
            return Err(Stop::Refused(upgrade.refusal.clone()).into());
        }
        let lens = self.host.capture.borrow().lens.clone();
        let uses_rows = match statement.kind {
            Kind::Ddl => self.parsing(sql, || fills_a_table(sql))?,
            Kind::Pragma => !statement.writes,
            kind => kind == Kind::Rows,
        };
        let Some(lens) = lens.filter(|_| uses_rows) else { return Ok(()) };
        let sql =
            self.parsing(sql, || Ok::<_, Failure>(lens.rewrite(syntax::classify(sql)?.1)?))??;
        let (handle, guard) = (&self.connection.handle, &self.host.guard);
        let tables = [&lens, &upgrade.stored].map(|it| it.tables().collect());
        let access = Tables::read(handle, tables).and_then(|tables| {
            guard.start_noting();
            Access::of(handle, &sql, &tables, || guard.take_touches())
        });
        self.host.meter.carry_on(0)?;
        match access?.commutes_with(&upgrade.access) {
            true => Ok(()),
            false => Err(Stop::Refused(upgrade.refusal.clone()).into()),
        }
    }

    fn may_hinder_upgrade(&self, ddl: &str) -> Result<bool, Failure> {
        let Some(app) = &self.rules.awaited else { return Ok(false) };
        let (stored, shape) = (self.host.draft.borrow().header.version, self.shape());
        self.parsing(ddl, || {
            let is_own = |name: &str| shape.own.followed.schema.table_named(name).is_some();
            Ok(app.may_hinder(stored, syntax::classify(ddl)?.1, is_own))
        })?
    }
}

/// Whether it is `CREATE TABLE … AS`.
fn fills_a_table(ddl: &str) -> bool {
    let tokens = Tokens::new(ddl);
    let mut words = tokens.level(tokens.all()).skip_while(|at| tokens.is(*at, ";"));
    words.next().is_some_and(|at| tokens.is(at, "CREATE") && tokens.is(at + 1, "TABLE"))
        && words.any(|at| tokens.is(at, "AS"))
}
