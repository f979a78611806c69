//! Connection strings.

use anyhow::{Context, bail, ensure};

const SCHEME: &str = "mongodb://";
const ESCAPES: &str = "in a password, write / as %2F and ? as %3F";

pub(crate) struct Uri {
    /// Each as `host:port`.
    pub(crate) hosts: Vec<String>,
    /// Use the hosts as given, without asking them for the rest of their replica set.
    pub(crate) direct: bool,
    pub(crate) user: Option<String>,
    pub(crate) password: Option<String>,
    pub(crate) auth_source: String,
    pub(crate) database: Option<UriDatabase>,
    /// Present if TLS is to be used.
    pub(crate) ca_file: Option<String>,
}

/// The one that follows a connection string's hosts.
pub struct UriDatabase {
    pub name: String,
    /// The user is looked up there, which may be all that it was named for.
    pub is_for_login: bool,
}

/// A connection string's parts, as they were written.
struct Parts<'a> {
    login: Option<&'a str>,
    authority: &'a str,
    database: &'a str,
    options: &'a str,
    /// All that follows the login.
    address: &'a str,
}

impl<'a> Parts<'a> {
    fn of(text: &'a str) -> anyhow::Result<Self> {
        let whole =
            text.strip_prefix(SCHEME).with_context(|| format!("a connection string must begin with {SCHEME}"))?;
        let (rest, options) = whole.split_once('?').unwrap_or((whole, ""));
        let (authority, database) = rest.split_once('/').unwrap_or((rest, ""));
        // Parts of the password would be taken for a host or an option, and quoted in messages.
        let mut names = options.split('&').filter_map(|option| option.split('=').next()).chain([database]);
        ensure!(!names.any(|name| name.contains('@')), "the connection string has an @ after its hosts; {ESCAPES}");
        let (login, authority) = authority.rsplit_once('@').map_or((None, authority), |(it, rest)| (Some(it), rest));
        Ok(Self { login, authority, database, options, address: &whole[login.map_or(0, |it| it.len() + 1)..] })
    }
}

/// The same connection string, with its user but not its password.
pub fn without_password(text: &str) -> anyhow::Result<String> {
    let Parts { login, address, .. } = Parts::of(text)?;
    let user = login.and_then(|login| login.split(':').next()).map(|user| format!("{user}@"));
    Ok(format!("{SCHEME}{}{address}", user.unwrap_or_default()))
}

/// The same login and options, for another host.
pub fn with_host(text: &str, host: &str) -> anyhow::Result<String> {
    let Parts { login, authority, address, .. } = Parts::of(text)?;
    let login = login.map(|login| format!("{login}@"));
    Ok(format!("{SCHEME}{}{host}{}", login.unwrap_or_default(), &address[authority.len()..]))
}

impl Uri {
    /// Options that choose concerns, pool sizes or timeouts are ignored, because the workload fixes those.
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let Parts { login, authority, database, options, .. } = Parts::of(text)?;
        let mut login = login.into_iter().flat_map(|login| login.splitn(2, ':')).map(decode);
        let (user, password) = (login.next().transpose()?, login.next().transpose()?);
        let hosts = authority.split(',').map(|host| {
            ensure!(!host.is_empty(), "the connection string has an empty host name");
            let has_port = host.contains(':') && !host.ends_with(']');
            let is_port = |port: &str| port.parse::<u16>().is_ok();
            ensure!(
                !has_port || host.rsplit(':').next().is_some_and(is_port),
                "the connection string has a bad port; {ESCAPES}"
            );
            Ok(if has_port { host.to_owned() } else { format!("{host}:27017") })
        });
        let hosts = hosts.collect::<Result<_, _>>()?;

        let (mut direct, mut wants_tls, mut ca_file) = (false, false, None);
        let (database, mut auth_source) = (Some(decode(database)?).filter(|name| !name.is_empty()), None);
        for (name, value) in options.split('&').filter_map(|option| option.split_once('=')) {
            match (name.to_lowercase().as_str(), value.to_lowercase().as_str()) {
                ("tls" | "ssl", "true") => wants_tls = true,
                ("tlscafile", _) => ca_file = Some(decode(value)?),
                ("authsource", _) => auth_source = Some(decode(value)?),
                ("directconnection", "true") => direct = true,
                ("authmechanism", "scram-sha-256") | (_, "false") => {}
                ("loadbalanced" | "authmechanism", _) => bail!("{name}={value} is not supported"),
                (lower, _) if lower.starts_with("tls") => bail!("the option {name} is not supported"),
                _ => {}
            }
        }
        ensure!(!wants_tls || ca_file.is_some(), "with tls=true, name the cluster's authority with tlsCAFile");
        let is_for_login = user.is_some() && auth_source.is_none();
        let auth_source = auth_source.or_else(|| database.clone()).unwrap_or_else(|| "admin".into());
        let database = database.map(|name| UriDatabase { name, is_for_login });
        Ok(Self { hosts, direct, user, password, auth_source, database, ca_file })
    }
}

fn decode(text: &str) -> anyhow::Result<String> {
    Ok(percent_encoding::percent_decode_str(text)
        .decode_utf8()
        .context("the connection string is not UTF-8")?
        .into_owned())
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
    fn reads_a_login_and_an_authority() {
        let uri = Uri::parse("mongodb://a%40b:p%3Aw@h/shop?tls=true&tlsCAFile=/Ca.pem").unwrap();
        assert_eq!((uri.user.unwrap(), uri.password.unwrap()), ("a@b".into(), "p:w".into()));
        assert_eq!((uri.auth_source, uri.ca_file.unwrap()), ("shop".into(), "/Ca.pem".into()));
    }

    #[test]
    fn no_part_of_an_unescaped_password_is_used_or_shown() {
        for password in ["top/secret", "top?secret", "123/secret", "top?tlsSecret=1", "123?secret", "a@top/secret"] {
            let error = Uri::parse(&format!("mongodb://ada:{password}@host/")).err().expect(password).to_string();
            assert!(error.ends_with(ESCAPES), "{error}");
        }
        assert!(Uri::parse("mongodb://ada:p@ss@host/?appName=me@home").is_ok());
    }

    #[test]
    fn only_the_password_is_left_out() {
        for (whole, rest) in [
            ("ops:p@ss:w@a:1,b:2/?tls=true", "ops@a:1,b:2/?tls=true"),
            ("ops:pw@a/?appName=me@home&tlsCAFile=/jo@corp/ca.pem", "ops@a/?appName=me@home&tlsCAFile=/jo@corp/ca.pem"),
            ("a:1/?appName=me@home", "a:1/?appName=me@home"),
        ] {
            assert_eq!(without_password(&format!("{SCHEME}{whole}")).unwrap(), format!("{SCHEME}{rest}"));
        }
    }

    #[test]
    fn another_host_keeps_the_login_and_the_options() {
        let moved = with_host("mongodb://ops:p@ss@a:1,b:2/shop?appName=me@home", "[::1]:3").unwrap();
        assert_eq!(moved, "mongodb://ops:p@ss@[::1]:3/shop?appName=me@home");
    }

    #[test]
    fn refuses_what_it_cannot_honour() {
        for text in ["localhost", "mongodb://", "mongodb://a/?tls=true", "mongodb+srv://a"] {
            assert!(Uri::parse(text).is_err(), "{text}");
        }
    }
}
