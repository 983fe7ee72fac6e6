//! The loop that both shells share: history, statements over several lines, and dot commands.
//!
//! At a terminal, an error is shown and the shell goes on. A script stops at its first error.

use crate::remote::print;
use anyhow::{Result, bail};
use rustyline::{DefaultEditor, error::ReadlineError};
use std::io::IsTerminal;
use tidewater_schema::sql::Tokens;

const HELP: &str = "\
End each statement with a semicolon.
.tables          List the tables
.schema [TABLE]  Show how they are defined
.at MOMENT       Read the past, such as: .at tuesday 14:03
.at              Come back to the present
.quit            Leave";

pub trait Shell {
    fn prompt(&self) -> String;
    fn execute(&mut self, statement: &str) -> Result<()>;
    fn tables(&mut self) -> Result<()>;
    fn schema(&mut self, table: Option<&str>) -> Result<()>;
    fn travel(&mut self, moment: Option<&str>) -> Result<()>;
}

/// Runs `script`, or else standard input. `history` names the file that keeps what was typed.
pub fn run(shell: &mut impl Shell, script: Option<String>, history: &str) -> Result<()> {
    let script = match script {
        Some(script) => script,
        None if std::io::stdin().is_terminal() => return converse(shell, history),
        None => checked(std::io::read_to_string(std::io::stdin())?)?,
    };
    let mut pending = String::new();
    for line in script.trim_start_matches('\u{feff}').split_inclusive('\n') {
        if line.trim_start().starts_with('.') && is_complete(&pending) {
            obey(shell, &std::mem::take(&mut pending))?;
            if !obey(shell, line)? {
                return Ok(());
            }
            continue;
        }
        pending += line;
        if line.contains(';') && is_complete(&pending) {
            obey(shell, &std::mem::take(&mut pending))?;
        }
    }
    obey(shell, &pending).map(drop)
}

/// Refuses a file of which only a part would be read, before any of it runs.
fn checked(script: String) -> Result<String> {
    if let Some((before, _)) = script.split_once('\0') {
        let line = before.matches('\n').count() + 1;
        bail!("line {line} has a NUL character: save the file as UTF-8 text");
    }
    // A comment would run to the end of the file.
    if script.contains('\r') && !script.contains('\n') {
        bail!("the lines end in bare carriage returns: save the file with line feeds");
    }
    Ok(script)
}

fn converse(shell: &mut impl Shell, history: &str) -> Result<()> {
    let mut editor = DefaultEditor::new()?;
    let history = std::env::home_dir().map(|home| home.join(history));
    // A shell without its history is still a shell.
    let _ = history.as_ref().map(|file| editor.load_history(file));
    eprintln!("Type .help for help.");
    let mut pending = String::new();
    loop {
        let prompt = shell.prompt();
        let prompt =
            if pending.is_empty() { prompt } else { format!("{:>1$}", "...", prompt.len()) };
        match editor.readline(&format!("{prompt}> ")) {
            Ok(line) => pending += &(line + "\n"),
            Err(ReadlineError::Interrupted) => pending.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        if pending.trim_start().starts_with('.') || is_complete(&pending) {
            let input = std::mem::take(&mut pending);
            editor.add_history_entry(input.trim())?;
            let _ = history.as_ref().map(|file| editor.append_history(file));
            match obey(shell, &input) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => eprintln!("error: {}", crate::table::escape(&format!("{error:#}"))),
            }
        }
    }
}

/// Returns whether to go on.
fn obey(shell: &mut impl Shell, input: &str) -> Result<bool> {
    let Some(command) = input.trim().strip_prefix('.') else {
        let tokens = Tokens::new(input);
        tokens.statements().into_iter().try_for_each(|span| shell.execute(tokens.text(span)))?;
        return Ok(true);
    };
    let (verb, argument) = command.split_once(char::is_whitespace).unwrap_or((command, ""));
    let argument = Some(argument.trim().trim_matches(['"', '\'', ';'])).filter(|a| !a.is_empty());
    match verb {
        "tables" => shell.tables()?,
        "schema" => shell.schema(argument)?,
        "at" => shell.travel(argument.filter(|moment| *moment != "now"))?,
        "help" => print(HELP)?,
        "quit" | "exit" | "q" => return Ok(false),
        _ => bail!("there is no command .{verb}: see .help"),
    }
    Ok(true)
}

/// Whether the last statement has its semicolon. One inside a trigger's body doesn't count, and nor
/// does any before a comment that is still open: the lines that follow would be taken for SQL.
pub(crate) fn is_complete(sql: &str) -> bool {
    let continued = format!("{}\nnext", sql.trim_start_matches('\u{feff}'));
    let tokens = Tokens::new(&continued);
    let last = tokens.statements().pop();
    last.is_some_and(|last| tokens.bytes(last).start == continued.len() - "next".len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_would_be_read_in_part_is_refused() {
        let refusal = |script: &str| checked(script.into()).unwrap_err().to_string();
        assert!(refusal("SELECT 1;\nDELETE FROM t\0 WHERE id = 1;").starts_with("line 2"));
        assert!(refusal("-- note\rDELETE FROM t;\r").contains("carriage returns"));
        checked("-- note\r\nSELECT 'a\rb';\r\n".into()).unwrap();
    }

    #[test]
    fn a_statement_ends_at_its_own_semicolon() {
        let trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b;";
        for sql in ["SELECT 1", "SELECT ';", "SELECT 1; SELECT 2 -- ;", trigger] {
            assert!(!is_complete(sql), "{sql}");
        }
        for sql in ["/* DELETE FROM a;", "SELECT 1; /* DELETE FROM a;\n", "SELECT 1 /* ; */"] {
            assert!(!is_complete(sql), "{sql}");
        }
        for sql in ["", "-- note", "/* a; */", "SELECT ';'; -- done", &format!("{trigger} END;")] {
            assert!(is_complete(sql), "{sql}");
        }
    }
}
