//! Connection strings.

use anyhow::{Context, bail, ensure};

#[derive(Debug, PartialEq)]
pub(super) struct Uri {
    /// Each as `host:port`.
    pub(super) hosts: Vec<String>,
    /// Use the hosts as given, without asking them for the rest of their replica set.
    pub(super) direct: bool,
}

impl Uri {
    /// Options that choose concerns, pool sizes or timeouts are ignored, because the workload fixes those.
    pub(super) fn parse(text: &str) -> anyhow::Result<Self> {
        let rest = text.strip_prefix("mongodb://").context("--uri must begin with mongodb://")?;
        let (rest, options) = rest.split_once('?').unwrap_or((rest, ""));
        let authority = rest.split_once('/').map_or(rest, |(authority, _database)| authority);
        ensure!(!authority.contains('@'), "the load generator does not support authentication");

        let mut direct = false;
        for option in options.to_lowercase().split('&') {
            match option {
                "tls=true" | "ssl=true" | "loadbalanced=true" => bail!("the load generator does not support {option}"),
                "directconnection=true" => direct = true,
                _ => {}
            }
        }
        let hosts = authority.split(',').map(|host| {
            ensure!(!host.is_empty(), "--uri has an empty host name");
            let has_port = host.contains(':') && !host.ends_with(']');
            Ok(if has_port { host.to_owned() } else { format!("{host}:27017") })
        });
        Ok(Self { hosts: hosts.collect::<Result<_, _>>()?, direct })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fills_in_default_ports() {
        let uri = Uri::parse("mongodb://a,b:1,[::1],[::1]:2/db?replicaSet=g0&directConnection=true").unwrap();
        assert_eq!(uri.hosts, ["a:27017", "b:1", "[::1]:27017", "[::1]:2"]);
        assert!(uri.direct);
    }

    #[test]
    fn refuses_what_it_cannot_honour() {
        for text in ["localhost", "mongodb://", "mongodb://u:p@a", "mongodb://a/?tls=true", "mongodb+srv://a"] {
            assert!(Uri::parse(text).is_err(), "{text}");
        }
    }
}
