//! A table of the lake, for DataFusion's planner.

use super::left_off::LeftOff;
use super::other_versions::{check_all_stored, other_versions};
use super::pushdown::{Bounds, in_both};
use super::rekeyed::FeedKey;
use super::remade::{Follower, Unseen};
use super::respelled::Respelling;
use super::twice_spelled::check_spellings;
use super::twins::{bare_twin, misfit_twin, written_twin};
use super::{Column, LakeScan, Namesakes, Reader, ScanSpec, Slice, Source, held_shreds};
use crate::computed::{ClassesHeld, Computed, Generator, ViewQuery, held_by};
use crate::declared::{Declarations, DeclaredType, bare_name};
use crate::dialect::Role;
use crate::errors::from_lake;
use crate::mixed::{self, Collation, Conversion, Declared};
use async_trait::async_trait;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableScan, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::try_join_all;
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_lake::{ALL_DATABASES, AddedDefault, App, Focus, Lake, Rows, Scan, View};
use tidewater_model::record::Cause;
use tidewater_model::schema::Table;
use tidewater_model::updates::Since;
use tidewater_model::{ColumnId, DbId, Error, ShardId, SnapshotId, StorageClass, TableId};
use tidewater_schema::retyped_columns;
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::TableDefinition;

/// A scan of more databases keeps all its slices, so that a join can still go one slice at a time.
const FEW_DATABASES: usize = 8;
/// About a row group, which is the least that a partition can be given.
const ROWS_A_PARTITION: u64 = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Live,
    History,
    /// A view's rows in each database.
    View,
}

/// What a query does about the databases that were erased after its moment.
#[derive(Clone, Copy)]
pub struct Erased {
    /// It heeds the erasures up to this snapshot.
    pub to: SnapshotId,
    /// Otherwise it is refused if it would read one.
    pub are_left_out: bool,
}

impl Erased {
    pub async fn check(self, lake: &Lake, scan: &Scan, view: View) -> Result<(), Error> {
        match self.are_left_out {
            true => Ok(()),
            false => {
                lake.check_erased(scan, view.shards, lake.erased_before(view.cut).await?).await
            }
        }
    }

    /// Heeds no erasure after the view whose rows are all still in the lake. It must give a client no row.
    async fn as_far_as_purged(self, lake: &Lake, view: View) -> Result<Self, Error> {
        if self.are_left_out {
            return Ok(self);
        }
        let purged_to = lake.last_seen_head().erasures.batch.to;
        Ok(Self { to: self.to.min(purged_to.max(lake.erased_before(view.cut).await?)), ..self })
    }
}

#[derive(Clone)]
pub struct LakeTable {
    reader: Reader,
    view: View,
    erased: Erased,
    app: Arc<App>,
    declarations: Arc<Declarations>,
    table: Arc<Table>,
    pub kind: Kind,
    columns: Vec<Column>,
    in_stored_order: bool,
    unseen: Unseen,
}

impl LakeTable {
    pub fn new(
        reader: Reader,
        (view, erased): (View, Erased),
        (app, declarations): (Arc<App>, Arc<Declarations>),
        table: &Table,
        kind: Kind,
        columns: Vec<Column>,
    ) -> Self {
        let table = table.clone().into();
        Self {
            reader,
            view,
            erased,
            app,
            declarations,
            table,
            kind,
            columns,
            in_stored_order: false,
            unseen: Unseen::new(),
        }
    }

    /// `None` for a scan of anything else, such as a series.
    pub fn of(scan: &TableScan) -> Option<Self> {
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }

    pub fn id(&self) -> TableId {
        self.table.id
    }

    /// Which of Tidewater's own columns has this name.
    pub fn envelope_named(&self, name: &str) -> Option<Envelope> {
        match self.columns.iter().find(|column| column.name == name)?.source {
            Source::Envelope(column) => Some(column),
            _ => None,
        }
    }

    pub fn with_unseen(self, unseen: Unseen) -> Self {
        Self { unseen, ..self }
    }

    /// How a home would compare each column, under the newest version at the table's moment.
    pub fn declared(&self) -> Result<Vec<Declared>, Error> {
        let collations = Collation::declared_in(&self.table);
        let strict = TableDefinition::new(&Tokens::new(&self.table.sql)).strict;
        let retyped = LazyCell::new(|| self.retyped());
        let of = |column: &Column| {
            let shreds = column.source.shreds();
            let mut own = self.table.columns.iter();
            let Some(own) = own.find(|own| shreds.iter().any(|shred| shred.column == own.id))
            else {
                return Ok(Declared::default());
            };
            let is_expression = self.kind == Kind::View && own.declared_type.is_empty();
            let affinity = (!is_expression).then(|| Affinity::of(&own.declared_type, strict));
            let conversion = affinity.and_then(Conversion::of);
            let would_convert = |by: &Conversion| shreds.iter().any(|it| by.changes(it.class));
            let is_converted = matches!(column.source, Source::Declared(_));
            let is_as_written = !is_converted && !matches!(column.source, Source::Fitted { .. });
            let unconverted = match conversion.filter(|by| !is_converted && would_convert(by)) {
                Some(by) => retyped.clone()?.contains(&own.id).then_some(by),
                None => None,
            };
            let collation = collations.iter().find(|it| it.0 == own.id).map(|it| it.1);
            Ok(Declared {
                is_stored: true,
                collation,
                affinity,
                unconverted,
                lacks: column.lacks,
                time: DeclaredType::of(&own.declared_type).filter(|it| {
                    it.is_time() && is_as_written && self.role(column) != Some(Role::Vacant)
                }),
                ..Declared::default()
            })
        };
        self.columns.iter().map(of).collect()
    }

    fn role(&self, column: &Column) -> Option<Role> {
        let retyped = column.unconverted().map(|it| it.declaration);
        self.role_by_values(column).or(retyped.map(Role::Retyped))
    }

    /// What a column that has held only integers was declared to hold, if not integers. Or else
    /// that its being text is only a guess.
    fn role_by_values(&self, column: &Column) -> Option<Role> {
        let Source::Typed(shred) = &column.source else { return None };
        let own = self.table.columns.iter().find(|own| own.id == shred.column);
        let declared = &own?.declared_type;
        if shred.class != StorageClass::Integer {
            let is_guess = shred.class == StorageClass::Text
                && Affinity::of(declared, false) != Affinity::Text
                && held_shreds(&self.app, &self.table, shred.column).is_empty();
            return is_guess.then_some(Role::Vacant);
        }
        if ["BOOL", "BOOLEAN"].iter().any(|name| name.eq_ignore_ascii_case(declared)) {
            return Some(Role::Boolean);
        }
        (Affinity::of(declared, false) == Affinity::Real).then_some(Role::Real)
    }

    /// Any of a view's columns may repeat a retyped one. Converting the others changes nothing.
    fn retyped(&self) -> Result<Vec<ColumnId>, Error> {
        // What a staged retype writes is in the lake already.
        let version = self.app.staged.as_ref().unwrap_or(&self.app.version);
        if self.kind != Kind::View {
            return Ok(retyped_columns(version, &self.table)?.into_iter().map(|it| it.0).collect());
        }
        let query = ViewQuery::new(&self.app, &self.table, self.view.time, &[])?;
        for table in query.tables().filter_map(|id| self.app.version.schema.table(id)) {
            if !retyped_columns(version, table)?.is_empty() {
                return Ok(self.table.columns.iter().map(|column| column.id).collect());
            }
        }
        Ok(Vec::new())
    }

    /// The same table with the values as they were written beside each column that converts them.
    pub fn with_written_twins(&self) -> Option<Self> {
        self.with_twins(written_twin)
    }

    /// The same table with what a result shows for one retyped column.
    pub fn with_bare_twin(&self, name: &str) -> Option<Self> {
        let twin = bare_twin(self.columns.iter().find(|it| it.name == name)?)?;
        let mut wider = self.clone();
        wider.columns.push(twin);
        Some(wider)
    }

    /// The same table with a twin for each column that may have misfits.
    pub fn with_misfit_twins(&self) -> Option<Self> {
        self.with_twins(|column| misfit_twin(&self.app, &self.table, self.kind, column))
    }

    /// `None` if no column has one.
    fn with_twins(&self, twin: impl Fn(&Column) -> Option<Column>) -> Option<Self> {
        let mut wider = self.clone();
        wider.columns.extend(self.columns.iter().filter_map(twin));
        (wider.columns.len() > self.columns.len()).then_some(wider)
    }

    /// The same table as one stream, in order of shard, database id and key.
    pub fn in_stored_order(&self) -> Self {
        Self { in_stored_order: true, ..self.clone() }
    }

    /// What computed columns of its live rows hold. It reads them all.
    ///
    /// A query of some databases keeps its answer only if it keeps its types. So this also reads those that were
    /// erased after its moment, until their purge begins.
    pub async fn held_in(
        &self,
        columns: Vec<ColumnId>,
        cores: usize,
    ) -> Result<ClassesHeld, Error> {
        let erased = self.erased.as_far_as_purged(&self.reader.lake, self.view).await?;
        let held = Self { erased, ..self.clone() }.held_in_the_unerased(columns, cores).await;
        if held.is_err() {
            // The error may quote an erased row.
            let scan = self.lake_scan(&[], &Bounds::default());
            self.erased.check(&self.reader.lake, &scan, self.view).await?;
        }
        held
    }

    async fn held_in_the_unerased(
        &self,
        columns: Vec<ColumnId>,
        cores: usize,
    ) -> Result<ClassesHeld, Error> {
        let moment = (self.view.cut, self.erased.to);
        let key = (moment, self.app.version.app, self.table.id, columns.clone());
        let mut scan = self.lake_scan(&[], &Bounds::default());
        self.erased.check(&self.reader.lake, &scan, self.view).await?;
        let finding = async {
            let Some(computed) = self.computed(&columns, &mut scan).await? else {
                return Ok(ClassesHeld::default());
            };
            let slices = self.all_slices(&scan, Some(&computed)).await?;
            held_by(&self.reader, (&computed, &columns), &scan, &slices, cores).await
        };
        self.reader.held.try_get_with(key, finding).await.map_err(Arc::unwrap_or_clone)
    }

    /// What SQLite must do for these columns. `scan` is changed to read what it needs.
    async fn computed(
        &self,
        columns: &[ColumnId],
        scan: &mut Scan,
    ) -> Result<Option<Computed>, Error> {
        let others = other_versions(&self.reader.lake, &self.app, scan, self.view);
        if self.kind == Kind::View {
            let query = ViewQuery::new(&self.app, &self.table, self.view.time, &others.await?)?;
            return Ok(Some(Computed::View(query.into())));
        }
        let generator = Generator::new(&self.app, &self.table, columns, others).await?;
        Ok(generator.inspect(|it| it.widen(scan)).map(|it| Computed::Columns(it.into())))
    }

    /// A view is cut up as the largest of its tables is.
    async fn all_slices(
        &self,
        scan: &Scan,
        computed: Option<&Computed>,
    ) -> Result<Vec<Slice>, Error> {
        let mut tables = vec![scan.table];
        if let Some(Computed::View(view)) = computed {
            tables.extend(view.tables());
        }
        let of_table = async |table| {
            Slice::all(&self.reader.lake, &Scan { table, ..scan.clone() }, self.view.shards).await
        };
        let all = try_join_all(tables.into_iter().map(of_table).collect::<Vec<_>>()).await?;
        let slices = all.into_iter().max_by_key(|slices| Slice::rows_in(slices));
        Ok(slices.unwrap_or_default())
    }

    /// Every database that has had one of the names, of any app.
    async fn databases_named(&self, names: &BTreeSet<String>) -> Result<BTreeSet<DbId>, Error> {
        let names = names.iter().map(|it| Namesakes::name_in(it)).collect();
        let of_shard = |shard| self.reader.lake.databases_named(&names, self.view.cut, shard);
        let searches = Vec::from_iter(ShardId::all(self.view.shards).map(of_shard));
        Ok(try_join_all(searches).await?.into_iter().flatten().collect())
    }

    /// Refuses a scan that may follow the feed across a release that no change tells of.
    async fn check_feed(&self, scan: &mut Scan, read: &[Column]) -> Result<Option<FeedKey>, Error> {
        if self.kind != Kind::History {
            return Ok(None);
        }
        let (lake, app) = (&self.reader.lake, &*self.app);
        let follower = Follower::of(lake, app, scan, &self.unseen).await?;
        let left_off = LeftOff::of(lake, app, self.view, scan, &self.unseen).await?;
        let staged = left_off.unheard_stages().await?;
        follower.check_names(lake, app, &self.table, scan, &staged).await?;
        left_off.check_formulas(&self.table).await?;
        left_off.check_held_back_defaults(&self.table, &follower).await?;
        left_off.check_not_lost().await?;
        let is_typed = |id| read.iter().any(|it| it.is_of(id) && !mixed::is_twin(&it.name));
        let columns = self.table.columns.iter().filter(|it| is_typed(it.id)).collect();
        let (reader, declarations, table) = (&self.reader, &*self.declarations, &*self.table);
        let has_seen_a_stage =
            !app.never_released.is_empty() || left_off.may_be_in_a_stage().await?;
        let respelling = Respelling { reader, app, declarations, table, columns, has_seen_a_stage };
        respelling.check(&follower, scan, &self.unseen).await?;
        FeedKey::of(&self.app, &self.table, &follower, scan)
    }

    /// Refuses a replay that could take two rows for one, since it reads their key only in its declared type.
    async fn check_feeds_key(&self, scan: &Scan, read: &[Column]) -> Result<()> {
        let of_id = |id: &ColumnId| self.columns.iter().find(|it| it.is_of(*id));
        let key = Vec::from_iter(self.table.primary_key.iter().filter_map(of_id));
        let is_read = |name: &str| read.iter().any(|it| it.name == name);
        let is_converted = |column: &&&Column| {
            let Source::Declared(reading) = &column.source else { return false };
            let of = reading.declaration.of;
            (of.own_class().is_none() && of != DeclaredType::Boolean)
                && is_read(&column.name)
                && !is_read(&mixed::twin_name(&column.name))
                && !is_read(&bare_name(&column.name))
        };
        let Some(converted) = key.iter().find(is_converted) else { return Ok(()) };
        let sources = Vec::from_iter(key.iter().map(|it| &it.source));
        check_spellings(&self.reader.lake, (scan, self.view.shards), &sources, &converted.name)
            .await
    }

    fn lake_scan(&self, columns: &[Column], bounds: &Bounds) -> Scan {
        let envelope: BTreeSet<_> = columns.iter().filter_map(|c| c.source.envelope()).collect();
        let shreds: BTreeSet<_> = columns.iter().flat_map(|c| c.source.shreds()).copied().collect();
        let defaults = self.table.columns.iter().filter_map(AddedDefault::of);
        let defaults = defaults.filter(|default| shreds.contains(&default.shred));
        let Bounds { after_snapshot, after_time, .. } = *bounds;
        Scan {
            cut: self.view.cut,
            shard: ShardId::WHOLE,
            app: self.app.version.app,
            table: self.table.id,
            rows: match self.kind {
                Kind::Live | Kind::View => Rows::Live,
                Kind::History => Rows::Changes { after_snapshot, after_time },
            },
            databases: ALL_DATABASES,
            envelope: envelope.into_iter().collect(),
            defaults: defaults.collect(),
            shreds: shreds.into_iter().collect(),
            focus: Focus {
                changes_until: bounds.until(self.view.cut),
                erased_to: Some(self.erased.to),
                ..Focus::default()
            },
        }
    }
}

impl fmt::Debug for LakeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} rows of table {} of app {}", self.kind, self.table.id, self.app.version.app)
    }
}

#[async_trait]
impl TableProvider for LakeTable {
    fn schema(&self) -> SchemaRef {
        let field =
            |it: &Column| self.role(it).into_iter().fold(it.field(), |it, role| role.given_to(it));
        Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let use_of = |filter: &&Expr| match Bounds::of([*filter]) == Bounds::default() {
            true => TableProviderFilterPushDown::Unsupported,
            false => TableProviderFilterPushDown::Inexact,
        };
        Ok(filters.iter().map(use_of).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns = match projection {
            Some(places) => places.iter().map(|place| self.columns[*place].clone()).collect(),
            None => self.columns.clone(),
        };
        let bounds = Bounds::of(filters);
        let mut scan = self.lake_scan(&columns, &bounds);
        let named = match &bounds.names {
            Some(names) => Some(self.databases_named(names).await.map_err(from_lake)?),
            None => None,
        };
        let may_have_namesakes = named.as_ref().is_none_or(|named| named.len() > 1);
        // A table's own column may have that name.
        let numbered = bounds.ids.filter(|_| self.envelope_named("_db_id").is_some());
        scan.focus.databases = in_both(named, numbered).map(Arc::new);
        let feed_key = self.check_feed(&mut scan, &columns).await.map_err(from_lake)?;
        if feed_key.is_some() {
            self.check_feeds_key(&scan, &columns).await?;
        }
        // A feed's check must see every change.
        if let Some(names) = &bounds.causes
            && self.envelope_named("_cause").is_some()
            && feed_key.is_none()
        {
            let causes = Cause::ALL.into_iter().filter(|it| names.contains(it.name())).collect();
            scan.focus.causes = Since::new(self.reader.lake.last_seen_head().version, causes);
        }
        let ids: Vec<_> = scan.shreds.iter().map(|shred| shred.column).collect();
        let computed = self.computed(&ids, &mut scan).await.map_err(from_lake)?;
        let read = match &computed {
            Some(Computed::View(view)) => view.columns_read().collect(),
            _ => Vec::from_iter(scan.shreds.iter().map(|it| (scan.table, it.column))),
        };
        check_all_stored(&self.reader.lake, &self.app, &read, &scan, self.view)
            .await
            .map_err(from_lake)?;
        self.erased.check(&self.reader.lake, &scan, self.view).await.map_err(from_lake)?;
        if let Some(scanned) = session.config().get_extension::<crate::erasures::Scanned>() {
            scanned.note(&scan);
        }
        let mut slices = self.all_slices(&scan, computed.as_ref()).await.map_err(from_lake)?;
        let is_narrowed = scan.focus.databases.as_ref().is_some_and(|it| it.len() <= FEW_DATABASES);
        if is_narrowed {
            slices.retain(|it| scan.focus.within(it.shard, &it.databases).has_any(&it.databases));
        }
        let shows_names = self.kind != Kind::History && scan.envelope.contains(&Envelope::DbName);
        let namesakes = match shows_names && may_have_namesakes {
            true => self.reader.namesakes(&scan, self.view.shards).await.map_err(from_lake)?,
            false => Namesakes::default(),
        };
        if !namesakes.0.is_empty() && !scan.envelope.contains(&Envelope::DbId) {
            scan.envelope.insert(0, Envelope::DbId);
        }
        for column in &columns {
            if let Source::Declared(reading) = &column.source {
                reading.widen(&mut scan);
            }
        }
        let useful = slices.len().max((Slice::rows_in(&slices) / ROWS_A_PARTITION) as usize);
        let partitions = match self.in_stored_order {
            true => 1,
            false => useful.clamp(1, session.config().target_partitions()),
        };
        let spec = ScanSpec {
            columns,
            scan,
            slices,
            namesakes,
            computed,
            feed_key,
            partitions,
            is_narrowed,
            in_stored_order: self.in_stored_order,
        };
        Ok(Arc::new(LakeScan::new(self.reader.clone(), spec)))
    }
}
