//! The functions of `pg_catalog` that the library lacks, or answers without looking.

use super::settings::{SERVER_VERSION, Settings};
use crate::dialect::like_pattern;
use crate::errors::from_lake;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, StringArray};
use datafusion::arrow::datatypes::DataType::{self, Boolean, Int32, Int64, Utf8};
use datafusion::arrow::datatypes::{Int32Type, Int64Type};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, create_udf,
};
use datafusion::prelude::SessionContext;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

/// For each function, the objects that a name without a schema finds. `pg_catalog`'s OID is 11.
const VISIBLE: [(&str, &str); 3] = [
    (
        "pg_table_is_visible",
        "SELECT c.oid, c.relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n \
         ON n.oid = c.relnamespace WHERE n.nspname IN ('public', 'pg_catalog')",
    ),
    ("pg_type_is_visible", "SELECT oid, typname FROM pg_catalog.pg_type WHERE typnamespace = 11"),
    (
        "pg_collation_is_visible",
        "SELECT oid, collname FROM pg_catalog.pg_collation WHERE collnamespace = 11",
    ),
];
/// For each function, the names that it finds an OID by, and what it gives for any other.
const FINDERS: [(&str, &str, Option<i32>); 3] = [
    (
        "to_regtype",
        "SELECT oid, typname FROM pg_catalog.pg_type WHERE typnamespace = 11 UNION ALL \
         SELECT oid, format_type(oid, NULL) FROM pg_catalog.pg_type WHERE typnamespace = 11",
        None,
    ),
    (
        "to_regclass",
        "SELECT c.oid, unnest([n.nspname || '.' || c.relname, \
         CASE WHEN n.nspname IN ('public', 'pg_catalog') THEN c.relname END]) \
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace",
        None,
    ),
    ("pg_function_oid", "SELECT oid, proname FROM pg_catalog.pg_proc", Some(0)),
];

pub fn of_connection(settings: Arc<Mutex<Settings>>) -> [ScalarUDF; 11] {
    let version = format!("PostgreSQL {SERVER_VERSION} (Tidewater {})", env!("CARGO_PKG_VERSION"));
    let exporting = settings.clone();
    let export = move |_: &[_]| {
        let moment = exporting.lock().exported_snapshot().map_err(from_lake)?;
        Ok(ColumnarValue::Scalar(moment.into()))
    };
    let setting = move |name: &str| settings.lock().show(&name.to_ascii_lowercase());
    let current = setting.clone();
    [
        // A query may be planned more than once, so it must change nothing.
        function("set_config", vec![Utf8, Utf8, Boolean], Utf8, move |columns| {
            for (name, value) in texts(&columns[0]).zip(texts(&columns[1])) {
                if name.and_then(|it| current(it).ok()).as_deref() != value {
                    return plan_err!("set_config can't change a setting here: use SET");
                }
            }
            Ok(columns[1].clone())
        }),
        constant("version", version),
        create_udf("pg_export_snapshot", vec![], Utf8, Volatility::Stable, Arc::new(export)),
        constant("pg_is_in_recovery", false),
        constant("pg_my_temp_schema", 0),
        // Pools call it to reset a connection. No lock can have been taken.
        constant("pg_advisory_unlock_all", String::new()),
        function("current_setting", vec![Utf8], Utf8, move |columns| {
            let values = texts(&columns[0]).map(|name| name.map(&setting).transpose());
            Ok(Arc::new(values.collect::<Result<StringArray, _>>().map_err(from_lake)?))
        }),
        super::arrays::equals_any(),
        Concat(Signature::variadic_any(Volatility::Immutable)).into(),
        function("at_least_zero", vec![Int64], Int64, |columns| {
            Ok(Arc::new(columns[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|n| n.max(0))))
        }),
        function("with_backslashes", vec![Utf8, Utf8], Utf8, |columns| {
            let pairs = texts(&columns[0]).zip(texts(&columns[1]));
            let patterns = pairs.map(|(a, b)| a.zip(b).map(|it| like_pattern(it.0, it.1)));
            Ok(Arc::new(patterns.map(Option::transpose).collect::<Result<StringArray>>()?))
        }),
    ]
}

/// The library's `format_type`, which has no name for the type `unknown`.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct FormatType(pub Arc<ScalarUDF>);

impl ScalarUDFImpl for FormatType {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Utf8)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let names = self.0.invoke_with_args(args)?.into_array(1)?;
        let names =
            texts(&names).map(|it| it.map(|it| if it == "oid(705)" { "unknown" } else { it }));
        Ok(ColumnarValue::Array(Arc::new(StringArray::from_iter(names))))
    }
}

/// DataFusion's own spells a boolean out, where PostgreSQL writes `t` or `f`.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Concat(Signature);

impl ScalarUDFImpl for Concat {
    fn name(&self) -> &str {
        "concat"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut rows = vec![String::new(); call.number_rows];
        for part in call.args {
            let is_flag = part.data_type() == Boolean;
            let part = datafusion::arrow::compute::cast(&part.into_array(rows.len())?, &Utf8)?;
            for (row, text) in rows.iter_mut().zip(texts(&part)) {
                row.extend(text.map(|it| if is_flag { &it[..1] } else { it }));
            }
        }
        Ok(ColumnarValue::Array(Arc::new(StringArray::from(rows))))
    }
}

/// Adds the functions that `sql` names, and that answer from the catalogs as they are now.
pub async fn add_lookups(context: &SessionContext, sql: &str) -> Result<()> {
    for (name, query) in VISIBLE.into_iter().filter(|it| sql.contains(it.0)) {
        let visible: HashSet<_> = names(context, query).await?.into_values().collect();
        context.register_udf(function(name, vec![Int32], Boolean, move |columns| {
            let oids = columns[0].as_primitive::<Int32Type>().iter();
            Ok(Arc::new(BooleanArray::from_iter(oids.map(|it| Some(visible.contains(&it?))))))
        }));
    }
    for (name, query, otherwise) in FINDERS.into_iter().filter(|it| sql.contains(it.0)) {
        let oids = names(context, query).await?;
        context.register_udf(function(name, vec![Utf8], Int32, move |columns| {
            let oid = |name: Option<&str>| {
                let name = name?.to_ascii_lowercase().replace('"', "");
                oids.get(name.trim_start_matches("pg_catalog.")).copied().or(otherwise)
            };
            Ok(Arc::new(Int32Array::from_iter(texts(&columns[0]).map(oid))))
        }));
    }
    Ok(())
}

/// Runs a query whose columns are an OID and a name. Names ignore case.
async fn names(context: &SessionContext, query: &str) -> Result<HashMap<String, i32>> {
    let mut names = HashMap::new();
    for batch in context.sql(query).await?.collect().await? {
        let oids = datafusion::arrow::compute::cast(batch.column(0), &Int32)?;
        let spelled = datafusion::arrow::compute::cast(batch.column(1), &Utf8)?;
        let rows = texts(&spelled).zip(oids.as_primitive::<Int32Type>());
        names.extend(rows.filter_map(|(name, oid)| Some((name?.to_ascii_lowercase(), oid?))));
    }
    Ok(names)
}

fn texts(column: &dyn Array) -> impl Iterator<Item = Option<&str>> {
    column.as_string::<i32>().iter()
}

fn constant(name: &str, value: impl Into<ScalarValue>) -> ScalarUDF {
    let value: ScalarValue = value.into();
    let gives = value.data_type();
    let answer = move |_: &[_]| Ok(ColumnarValue::Scalar(value.clone()));
    create_udf(name, vec![], gives, Volatility::Stable, Arc::new(answer))
}

fn function(
    name: &str,
    takes: Vec<DataType>,
    gives: DataType,
    body: impl Fn(&[ArrayRef]) -> Result<ArrayRef> + Send + Sync + 'static,
) -> ScalarUDF {
    let answer = move |values: &[_]| Ok(body(&ColumnarValue::values_to_arrays(values)?)?.into());
    create_udf(name, takes, gives, Volatility::Stable, Arc::new(answer))
}
