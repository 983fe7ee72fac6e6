//! A release can give a table's or a column's name to another. No change in the feed says so, and a
//! consumer that went on by name would keep what the old one held. Nor does a change say that a
//! virtual column is now computed otherwise, or that a version from before 0.4.0 has given older
//! rows a value in a new column.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_lake::{App, Cut, Lake, Rows, Scan};
use tidewater_model::schema::{AppVersion, Column, Generated, Table};
use tidewater_model::{Code, ColumnId, Error, Result, SnapshotId, Timestamp, Version};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// The place after which a query may take a table's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Since {
    Snapshot(SnapshotId),
    Time(Timestamp),
    AnySnapshot,
    AnyTimeOrLsn,
}

/// The lower bounds that a query may have on a table's changes, and that its scans aren't told.
pub type Unseen = BTreeSet<Since>;

impl Since {
    /// The app's newest version there, if the place is known and the app had one.
    async fn version(self, lake: &Lake, app: &App, to: Cut) -> Result<Option<Arc<AppVersion>>> {
        let cut = match self {
            Self::Snapshot(it) => Cut { snapshot: it.min(to.snapshot), ..to },
            Self::Time(it) => Cut { time: Some(to.time.map_or(it, |to| to.min(it))), ..to },
            Self::AnySnapshot | Self::AnyTimeOrLsn => return Ok(None),
        };
        if cut.snapshot.0 == 0 {
            return Ok(None);
        }
        Ok(lake.app(&app.version.app_name, cut).await?.map(|then| then.version))
    }
}

/// Where a consumer that sends a scan of history may have left off.
pub struct Follower {
    /// The app's earlier versions that may have been the newest there, the latest first.
    pub versions: Vec<Arc<AppVersion>>,
    /// Whether it is bounded by `_snapshot` or reads `_seq`, as the manual's feed is and does.
    pub replays: bool,
    /// The version at its constant bound.
    at_bound: Option<Arc<AppVersion>>,
}

impl Follower {
    pub async fn of(lake: &Lake, app: &App, scan: &Scan, unseen: &Unseen) -> Result<Self> {
        let (after_snapshot, after_time) = match scan.rows {
            Rows::Changes { after_snapshot, after_time } => (after_snapshot, after_time),
            Rows::Live => (None, None),
        };
        let seen = [after_snapshot.map(Since::Snapshot), after_time.map(Since::Time)];
        let (now, mut found) = (&app.version, Vec::new());
        for since in seen.into_iter().flatten() {
            found.extend(since.version(lake, app, scan.cut).await?);
        }
        let at_bound = found.into_iter().max_by_key(|it| (it.app, it.version));
        let mut versions = Vec::new();
        if unseen.contains(&Since::AnySnapshot) || unseen.contains(&Since::AnyTimeOrLsn) {
            let passed = at_bound.as_ref().filter(|it| it.app == now.app);
            for version in (passed.map_or(0, |it| it.version.0) + 1..now.version.0).rev() {
                if !app.never_released.contains(&Version(version)) {
                    versions.push(lake.version(now.app, Version(version)).await?);
                }
            }
        } else {
            let rank = |it: &Arc<AppVersion>| (it.app, it.version);
            let mut later = BTreeMap::new();
            for since in unseen {
                later.extend(since.version(lake, app, scan.cut).await?.map(|it| (rank(&it), it)));
            }
            later.retain(|at, _| Some(*at) > at_bound.as_ref().map(rank) && *at != rank(now));
            versions.extend(later.into_values().rev());
        }
        versions
            .extend(at_bound.clone().filter(|it| (it.app, it.version) != (now.app, now.version)));
        let replays = after_snapshot.is_some()
            || unseen.iter().any(|it| matches!(it, Since::Snapshot(_) | Since::AnySnapshot))
            || scan.envelope.contains(&Envelope::Sequence);
        Ok(Self { versions, replays, at_bound })
    }

    /// Refuses a scan of the changes since a place at which a name that it reads meant another thing.
    pub async fn check_names(
        &self,
        lake: &Lake,
        app: &App,
        table: &Table,
        scan: &Scan,
    ) -> Result<()> {
        let is_read = |column: &&Column| scan.shreds.iter().any(|it| it.column == column.id);
        let read = Vec::from_iter(table.columns.iter().filter(is_read));
        for then in self.versions.iter().rev() {
            let renamed = || then.schema.table(table.id).filter(|_| then.app == scan.app);
            // Only a withdrawal gives a version what an earlier one had dropped.
            let is_back =
                |it: &Column| self.replays && then.app == scan.app && it.added_in < then.version;
            let Some(old) = then.schema.table_named(&table.name).or_else(renamed) else {
                if read.iter().any(|it| is_back(it)) {
                    return Err(
                        self.refusal(then, &format!("brought back the table {}", table.name))
                    );
                }
                continue;
            };
            if (then.app, old.id) != (scan.app, table.id) {
                return Err(self.refusal(then, &format!("replaced the table {}", table.name)));
            }
            for new in &read {
                let verb = match former(old, new) {
                    Some(was) if is_replaced((old, was), (table, new)) => "replaced",
                    None if is_back(new) => "brought back",
                    None if self.replays && is_filled_unseen(lake, app, table, new).await? => {
                        "given older rows a value in"
                    }
                    _ => continue,
                };
                let what = format!("{verb} the column {} of {}", new.name, table.name);
                return Err(self.refusal(then, &what));
            }
        }
        Ok(())
    }

    fn refusal(&self, then: &Arc<AppVersion>, what: &str) -> Error {
        let advice = match self.at_bound.as_ref().is_some_and(|it| Arc::ptr_eq(it, then)) {
            true => {
                "read the whole table again, and follow its changes from the snapshot of that reply"
            }
            false => {
                "the query's condition on _snapshot, _time or _lsn may be a lower bound from before \
                 that, so add a later one on _snapshot or _time, as a constant or a parameter"
            }
        };
        Code::PastRetention.error(format!(
            "a release has {what} since version {}, and no change says so: {advice}",
            then.version
        ))
    }
}

/// The column that a consumer knew by this one's name, or else under another name.
fn former<'a>(old: &'a Table, new: &Column) -> Option<&'a Column> {
    let namesake = old.columns.iter().find(|old| old.name.eq_ignore_ascii_case(&new.name));
    namesake.or_else(|| old.columns.iter().find(|old| old.id == new.id))
}

fn is_replaced((old, was): (&Table, &Column), (table, new): (&Table, &Column)) -> bool {
    let is_virtual = new.generated == Some(Generated::Virtual);
    was.id != new.id || (is_virtual && recipe(old, was) != recipe(table, new))
}

async fn is_filled_unseen(lake: &Lake, app: &App, table: &Table, new: &Column) -> Result<bool> {
    if !new.fills_older_rows() {
        return Ok(false);
    }
    Ok(!lake.version(app.version.app, new.added_in).await?.restated.contains(&table.id))
}

/// All that a generated column's values follow from: for itself and each column that it reads, the
/// affinity, the collation and the formula. Ids stand for names, so a rename changes nothing.
fn recipe(table: &Table, column: &Column) -> BTreeMap<ColumnId, (Affinity, Vec<String>)> {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let (mut recipe, mut left) = (BTreeMap::new(), vec![column]);
    while let Some(column) = left.pop() {
        if recipe.contains_key(&column.id) {
            continue;
        }
        let own = definition.columns.iter().find(|it| tokens.names(it.span.start, &column.name));
        let clause = |kind| own.and_then(|it| it.clause(kind));
        let collation = clause(ClauseKind::Collate).map(|it| tokens.name(it.end - 1));
        let mut words = vec![collation.unwrap_or_default().to_ascii_lowercase()];
        let open =
            clause(ClauseKind::Generated).and_then(|mut it| it.find(|at| tokens.is(*at, "(")));
        for at in open.map(|open| tokens.inside(open)).unwrap_or_default() {
            let input = table.columns.iter().find(|it| tokens.names(at, &it.name));
            words.push(match input.filter(|_| may_be_column(&tokens, at)) {
                _ if tokens.is_literal(at) => tokens.word(at).into(),
                Some(input) => {
                    left.push(input);
                    format!("#{}", input.id)
                }
                // In double quotes, what names no column is text.
                None if tokens.word(at).starts_with('"') => tokens.word(at).into(),
                None => tokens.word(at).to_ascii_lowercase(),
            });
        }
        recipe.insert(column.id, (Affinity::of(&column.declared_type, definition.strict), words));
    }
    recipe
}

/// A formula's word is no column if it names a function, a type or a collation, or follows an operand.
fn may_be_column(tokens: &Tokens, at: usize) -> bool {
    let follows_operand = tokens.is_identifier(at - 1) || tokens.is_literal(at - 1);
    !(tokens.is(at + 1, "(") || tokens.follows(at, &["AS", "COLLATE", ")"]) || follows_operand)
}
