//! `tidewater top`.

use crate::remote::Remote;
use crate::table::{self, field, list};
use anyhow::Result;
use serde_json::{Value, json};

const FIGURES: [(&str, &str); 3] =
    [("Requests/s", "requests_per_second"), ("Mean ms", "mean_ms"), ("Longest ms", "longest_ms")];
const SHOWN_CHARACTERS: usize = 160;

#[derive(clap::Args)]
pub struct Command {
    /// How many to show in each list
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100))]
    limit: u32,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let reply = remote.get(&format!("/v1/top?limit={}", command.limit))?;
    if !list(&reply["unheard"]).is_empty() {
        let nodes = field(&reply, "unheard");
        remote.remark(&format!("Requests to {nodes} are left out: they didn't answer."));
    }
    remote.show(&reply, |reply| {
        if list(&reply["databases"]["busiest"]).is_empty() {
            return "No database has had a request in the last minute.".into();
        }
        let mut sections = Vec::new();
        let of_statements = [("Longest in", "db"), ("Statement", "sql")];
        for (kind, names) in
            [("databases", &[("Database", "db")][..]), ("statements", &of_statements)]
        {
            for (title, order) in [("Busiest", "busiest"), ("Slowest", "slowest")] {
                let columns = FIGURES.iter().chain(names);
                let row =
                    |entry: &Value| columns.clone().map(|(_, key)| cell(&entry[key])).collect();
                let rows: Vec<Value> = list(&reply[kind][order]).iter().map(row).collect();
                let drawn = table::rows(columns.clone().map(|(heading, _)| *heading), &rows);
                sections.push(format!("{title} {kind} of the last minute\n{drawn}"));
            }
        }
        sections.join("\n\n")
    })
}

/// A long statement loses its middle, since its end says which rows it is about.
fn cell(value: &Value) -> Value {
    let text: Vec<_> = value.as_str().unwrap_or_default().chars().collect();
    if text.len() <= SHOWN_CHARACTERS {
        return value.clone();
    }
    let (start, end) =
        (&text[..SHOWN_CHARACTERS / 3], &text[text.len() - 2 * SHOWN_CHARACTERS / 3..]);
    json!(format!("{} … {}", String::from_iter(start), String::from_iter(end)))
}
