//! `tidewater db set`.

use crate::remote::{Remote, name};
use anyhow::Result;
use bytesize::ByteSize;
use reqwest::Method;
use serde_json::{Map, Value};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("caps").required(true).multiple(true))]
pub struct Set {
    #[arg(value_parser = name)]
    db: String,
    /// The most that its tables and indexes may take, such as 1GiB, or `none`. Deletes work beyond it
    #[arg(long, group = "caps", value_name = "SIZE", value_parser = size)]
    max_size: Option<Value>,
    /// Whether it refuses all writes. Reads go on
    #[arg(long, group = "caps", value_name = "BOOL")]
    suspended: Option<bool>,
}

fn size(text: &str) -> Result<Value, &'static str> {
    match text.parse() {
        Ok(ByteSize(bytes @ 1..)) => Ok(bytes.into()),
        _ if text == "none" => Ok(Value::Null),
        _ => Err("give a size above zero, such as 500MB or 1GiB, or `none` to lift the cap"),
    }
}

impl Set {
    pub fn send(self, remote: &Remote) -> Result<Value> {
        let fields = [("max_bytes", self.max_size), ("suspended", self.suspended.map(Value::from))];
        let given = fields.into_iter().filter_map(|(key, value)| Some((key.into(), value?)));
        let path = format!("/v1/databases/{}", self.db);
        remote.call(Method::PATCH, &path, Some(&Map::from_iter(given).into()))
    }
}
