//! What `--variant` says.

use crate::clients::ClientKind;
use clap::ValueEnum;
use std::path::PathBuf;

#[derive(Clone, Debug)]
pub struct Variant {
    pub name: String,
    pub servers: Servers,
    pub clients: Option<ClientKind>,
}

/// Variants that agree in this share one cluster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Servers {
    pub program: Option<PathBuf>,
    pub environment: Vec<(String, String)>,
    /// For the table `edge` of cluster.toml.
    pub edge: toml::Table,
}

impl std::str::FromStr for Variant {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (mut servers, mut clients) = (Servers::default(), None);
        for word in text.split(',').filter(|word| *word != "this") {
            if let Some(setting) = word.strip_prefix("edge.") {
                servers.edge.extend(setting.parse::<toml::Table>().map_err(|it| it.to_string())?);
            } else if let Some((name, value)) = word.split_once('=') {
                servers.environment.push((name.into(), value.into()));
            } else if let Ok(kind) = ClientKind::from_str(word, false) {
                clients = Some(kind);
            } else {
                let unknown = |_| format!("{word:?} is no file, kind of client or setting");
                servers.program = Some(std::fs::canonicalize(word).map_err(unknown)?);
            }
        }
        Ok(Self { name: text.into(), servers, clients })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_word_is_read_and_an_unknown_one_is_refused() {
        let variant: Variant = "/proc,stock,edge.threads=2,TIDEWATER_SPEAKS=3-3".parse().unwrap();
        let Servers { program, environment, edge } = variant.servers;
        assert_eq!((program, variant.clients), (Some("/proc".into()), Some(ClientKind::Stock)));
        assert_eq!(environment, [("TIDEWATER_SPEAKS".into(), "3-3".into())]);
        assert_eq!(edge["threads"].as_integer(), Some(2));
        assert_eq!("this".parse::<Variant>().unwrap().servers, Servers::default());
        assert!("stokc".parse::<Variant>().is_err());
    }
}
