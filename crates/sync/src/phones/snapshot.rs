//! Reads the rows of the tables that a file has whole from the home, a page at a time.
//!
//! No transaction stays open for a slow client, so each page is of its own LSN. The changes that were
//! made meanwhile follow the last page, and make the rows those of one LSN.

use super::lines::{LINE_BYTES, Lines, List};
use super::pull::Pulling;
use super::schema::FileTable;
use super::values::write_array;
use tidewater_model::sql::Statement;
use tidewater_model::{Code, Error, Result, Value, Version};
use tidewater_schema::sql::{commas, quote};

const FIRST_PAGE_ROWS: usize = 256;
const MOST_PAGE_ROWS: usize = 20_000;

impl Pulling<'_> {
    pub async fn write_tables(&self, lines: &mut Lines) -> Result<()> {
        lines.line(format_args!(r#"{{"type":"snapshot","schema":{}}}"#, self.schema.json));
        for table in self.schema.tables.values().filter(|it| it.owner.is_none()) {
            self.write_table(lines, table).await?;
        }
        Ok(())
    }

    async fn write_table(&self, lines: &mut Lines, table: &FileTable) -> Result<()> {
        let (query, version) = (Query::new(table), Some(self.schema.version));
        let (mut after, mut limit) = (Vec::new(), FIRST_PAGE_ROWS);
        loop {
            let page = query.page(after.clone(), limit);
            let read = self.caller.read(version.filter(|it| *it > Version(0)), page).await;
            let rows = match read.and_then(|it| it.0.map_err(Error::from)) {
                Err(error) if error.code == Code::TooLarge && limit > 1 => {
                    limit = limit.div_ceil(16);
                    continue;
                }
                rows => rows?,
            };
            lines.hold(rows.bytes())?;
            let values = Vec::from_iter(rows.values());
            let page = values.chunks(query.width);
            for row in page.clone() {
                let sent = row[..table.columns.len()].iter().copied();
                lines.item(List::Rows(table.table.id), |out| write_array(out, sent)).await?;
            }
            let Some(last) = page.clone().next_back().filter(|_| page.len() == limit) else {
                return Ok(());
            };
            after = query.order.iter().map(|place| last[*place].to_value()).collect();
            limit = (limit * LINE_BYTES / rows.bytes()).clamp(1, MOST_PAGE_ROWS.min(16 * limit));
        }
    }
}

struct Query {
    select: String,
    width: usize,
    /// The places of the values that order the rows, and their terms in SQL.
    order: Vec<usize>,
    terms: String,
}

impl Query {
    fn new(table: &FileTable) -> Self {
        let mut columns = Vec::from_iter((0..table.columns.len()).map(|it| table.name_in_sql(it)));
        let (order, terms) = match table.rowid {
            Some(rowid) => {
                columns.push(rowid.into());
                (vec![columns.len() - 1], rowid.into())
            }
            // Under a column's own collation, two keys may be equal.
            None => {
                let terms = table.key.iter().map(|it| format!("{} COLLATE BINARY", columns[*it]));
                (table.key.clone(), commas(terms))
            }
        };
        let select = format!("SELECT {} FROM {}", commas(&columns), quote(&table.table.name));
        Self { select, width: columns.len(), order, terms }
    }

    /// The first page is after nothing.
    fn page(&self, after: Vec<Value>, limit: usize) -> Statement {
        let Self { select, terms, .. } = self;
        let condition = match after.len() {
            0 => String::new(),
            count => format!("WHERE ({terms}) > ({})", commas(vec!["?"; count])),
        };
        let args = [after, vec![Value::Integer(limit as i64)]].concat();
        Statement::new(format!("{select} {condition} ORDER BY {terms} LIMIT ?"), args)
    }
}
