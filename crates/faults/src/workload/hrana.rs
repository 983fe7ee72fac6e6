//! A Hrana stream, over HTTP or a WebSocket. Unlike the plain client, it can leave a transaction open.

use super::socket::Socket;
use crate::record::Table;
use serde_json::{Value, json};
use tidewater_dev::{Client, Failure, from_hrana};

pub struct Stream<'a> {
    carrier: Carrier<'a>,
    /// From the last reply's `Tidewater-Position`.
    pub lsn: Option<i64>,
}

enum Carrier<'a> {
    Http {
        client: &'a Client,
        path: String,
        baton: Value,
    },
    /// The socket's stream outlives this use of it, as a connection in a pool does.
    Socket {
        socket: &'a mut Socket,
        may_be_in_transaction: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Then {
    StayOpen,
    Close,
}

/// `db` is what follows `/db/`.
pub fn path(db: &str, version: Option<u32>) -> String {
    let schema = version.map(|version| format!("schema/{version}/")).unwrap_or_default();
    format!("/db/{db}/{schema}")
}

impl<'a> Stream<'a> {
    pub fn new(client: &'a Client, db: &str, version: Option<u32>) -> Self {
        let path = path(db, version) + "v2/pipeline";
        Self { carrier: Carrier::Http { client, path, baton: Value::Null }, lsn: None }
    }

    pub fn on(socket: &'a mut Socket) -> Self {
        Self { carrier: Carrier::Socket { socket, may_be_in_transaction: false }, lsn: None }
    }

    /// Runs each statement if the one before it succeeded. Returns their rows, or the first failure.
    pub fn run(&mut self, statements: &[String], then: Then) -> Result<Vec<Table>, Failure> {
        let step = |(index, sql): (usize, _)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"stmt": {"sql": sql}, "condition": condition})
        };
        let steps: Vec<_> = statements.iter().enumerate().map(step).collect();
        let request = match statements {
            [sql] => json!({"type": "execute", "stmt": {"sql": sql}}),
            _ => json!({"type": "batch", "batch": {"steps": steps}}),
        };
        if let Carrier::Socket { may_be_in_transaction, .. } = &mut self.carrier {
            *may_be_in_transaction |= statements[0].starts_with("BEGIN");
        }
        let first = self.send(request, then)?;
        let result = &first["response"]["result"];
        let errors = list(&result["step_errors"]).chain([&first["error"]]);
        if let Some(error) = errors.into_iter().find(|error| !error.is_null()) {
            return Err(Failure::new(200, error));
        }
        if let Carrier::Socket { may_be_in_transaction, .. } = &mut self.carrier {
            *may_be_in_transaction &= then == Then::StayOpen;
        }
        Ok(match statements {
            [_] => vec![table(result)],
            _ => list(&result["step_results"]).map(table).collect(),
        })
    }

    pub fn query(&mut self, sql: &str) -> Result<Table, Failure> {
        Ok(self.run(&[sql.into()], Then::Close)?.remove(0))
    }

    /// Returns what holds the request's `response` or `error`.
    fn send(&mut self, request: Value, then: Then) -> Result<Value, Failure> {
        let (client, path, baton) = match &mut self.carrier {
            Carrier::Socket { socket, .. } => return socket.ask(request),
            Carrier::Http { client, path, baton } => (client, path, baton),
        };
        let mut requests = vec![request];
        requests.extend((then == Then::Close).then(|| json!({"type": "close"})));
        let body = json!({"baton": baton, "requests": requests});
        let mut reply = client.request(reqwest::Method::POST, path, Some(&body))?;
        *baton = reply.body["baton"].take();
        let position = reply.headers.get("tidewater-position").and_then(|it| it.to_str().ok());
        self.lsn = position.and_then(|position| position.split_once('.')?.1.parse().ok());
        Ok(reply.body["results"][0].take())
    }
}

/// Frees the database's other writers at once, if the node can be reached.
impl Drop for Stream<'_> {
    fn drop(&mut self) {
        match &mut self.carrier {
            Carrier::Http { client, path, baton } if !baton.is_null() => {
                let _ = client.post(path, json!({"baton": baton, "requests": [{"type": "close"}]}));
            }
            Carrier::Socket { socket, may_be_in_transaction: true } => {
                let reply = socket.ask(json!({"type": "execute", "stmt": {"sql": "ROLLBACK"}}));
                // SQLite's own complaint is that there was nothing to roll back.
                socket.is_spent = !reply.is_ok_and(|it| {
                    it["error"].is_null() || it["error"]["code"] == "SQLITE_UNKNOWN"
                });
            }
            _ => {}
        }
    }
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn table(result: &Value) -> Table {
    let name = |column: &Value| column["name"].as_str().unwrap_or_default().into();
    Table {
        snapshot: None,
        columns: list(&result["cols"]).map(name).collect(),
        rows: list(&result["rows"]).map(|row| list(row).map(from_hrana).collect()).collect(),
    }
}
