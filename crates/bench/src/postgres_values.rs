//! The benchmark's values in PostgreSQL's types. A UUID is text to the benchmark.

use crate::rows::Cell;
use bytes::BytesMut;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Row, Statement};
use uuid::Uuid;

type Error = Box<dyn std::error::Error + Sync + Send>;

#[derive(Debug)]
pub struct Value<T>(pub T);

impl ToSql for Value<&Cell<'_>> {
    fn to_sql(&self, kind: &Type, out: &mut BytesMut) -> Result<IsNull, Error> {
        match self.0 {
            Cell::Null => Ok(IsNull::Yes),
            Cell::Integer(n) => n.to_sql_checked(kind, out),
            Cell::Real(x) => x.to_sql_checked(kind, out),
            Cell::Text(text) if *kind == Type::UUID => {
                Uuid::parse_str(text)?.as_bytes().as_slice().to_sql(&Type::BYTEA, out)
            }
            Cell::Text(text) => text.to_sql_checked(kind, out),
            Cell::Blob(_) | Cell::RawText(_) => unreachable!("the benchmark has no raw bytes"),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

impl<'a> FromSql<'a> for Value<Cell<'a>> {
    fn from_sql(kind: &Type, raw: &'a [u8]) -> Result<Self, Error> {
        Ok(Self(match *kind {
            Type::INT8 => Cell::Integer(FromSql::from_sql(kind, raw)?),
            Type::FLOAT8 => Cell::Real(FromSql::from_sql(kind, raw)?),
            Type::UUID => Cell::Text(Uuid::from_slice(raw)?.to_string().into()),
            _ => Cell::Text(<&str>::from_sql(kind, raw)?.into()),
        }))
    }

    fn from_sql_null(_: &Type) -> Result<Self, Error> {
        Ok(Self(Cell::Null))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub fn cells(row: &Row) -> Vec<Cell<'_>> {
    (0..row.len()).map(|at| row.get::<_, Value<Cell>>(at).0).collect()
}

/// Gives a query's rows, or how many rows a write changed.
pub async fn run(
    client: &Client,
    statement: &Statement,
    parameters: &[Cell<'_>],
) -> Result<(Vec<Row>, u64), tokio_postgres::Error> {
    let values: Vec<_> = parameters.iter().map(Value).collect();
    let values: Vec<_> = values.iter().map(|value| value as &(dyn ToSql + Sync)).collect();
    match statement.columns() {
        [] => client.execute(statement, &values).await.map(|count| (Vec::new(), count)),
        _ => client.query(statement, &values).await.map(|rows| (rows, 0)),
    }
}
