//! The console's login: HTTP Basic, against the same users and passwords as drivers use.
//!
//! Invariant: a request passes only with a password that is its user's *now*. Checking one takes milliseconds, so a
//! success is remembered, but only for as long as the user's verifier is the one that it was checked against.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use waybill_catalog::{ADMIN_DATABASE, UserName};
use waybill_router::Account;
use waybill_scram::Verifier;
use waybill_wire::LoginAttempt;

use crate::http::{Request, Response};
use crate::mailbox::Mailbox;
use crate::router::visits::{Mail, visit};

const PATIENCE: Duration = Duration::from_secs(4);
const REMEMBERED_MAX: usize = 256;

pub(in crate::router) struct Logins {
    /// Passwords are remembered only as digests under this.
    key: [u8; 32],
    proven: Mutex<BTreeMap<Vec<u8>, Verifier>>,
    /// One check runs at a time, so that guessing costs the router one core at most.
    checking: Mutex<()>,
}

impl Logins {
    pub(in crate::router) fn new() -> anyhow::Result<Self> {
        let mut key = [0; 32];
        getrandom::fill(&mut key)?;
        Ok(Self { key, proven: Mutex::default(), checking: Mutex::default() })
    }

    /// The user, and how long to delay the response.
    pub(super) fn admit(
        &self,
        request: &Request<'_>,
        worker: &Mailbox<Mail>,
    ) -> Result<(Arc<Account>, Duration), Response> {
        let refusal = || Response::text("401 Unauthorized", "Log in as NAME, or as DATABASE/NAME if not in admin.");
        let login = request.header("Authorization").and_then(decode).ok_or_else(refusal)?;
        let (name, password) = login.split_once(':').ok_or_else(refusal)?;
        let unknown =
            || Response::text("503 Service Unavailable", "The catalog, which has the users, is not answering.");
        let name = user_name(name);
        let (account, verifier) = find(name.clone(), worker).ok_or_else(unknown)?;
        let (address, user_exists) = (request.address, account.is_some());
        let succeeded = self.check(&login, password, verifier) && user_exists;
        let delay = visit(worker, PATIENCE, move |_, frontend, answer| {
            let attempt = LoginAttempt { address, name: &name, user_exists, succeeded, through: "console" };
            _ = answer.send(frontend.record_login(&attempt));
        });
        let delay = delay.ok_or_else(unknown)?;
        account.filter(|_| succeeded).map(|account| (account, delay)).ok_or_else(|| refusal().delayed(delay))
    }

    fn check(&self, login: &str, password: &str, verifier: Verifier) -> bool {
        let digest = waybill_scram::sign(&self.key, login.as_bytes()).to_vec();
        let proven = || self.proven.lock().expect("a panic ends the process");
        if proven().get(&digest) != Some(&verifier) {
            let _turn = self.checking.lock().expect("a panic ends the process");
            if !verifier.matches(password) {
                return false;
            }
            let mut proven = proven();
            if proven.len() == REMEMBERED_MAX {
                proven.pop_first();
            }
            proven.insert(digest, verifier);
        }
        true
    }
}

/// `NAME` or `DATABASE/NAME`. No database has a slash in its name.
pub(super) fn user_name(text: &str) -> UserName {
    let (database, user) = text.split_once('/').unwrap_or((ADMIN_DATABASE, text));
    UserName::new(user, database)
}

fn decode(header: &str) -> Option<String> {
    let (_, encoded) = header.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Basic"))?;
    let login = String::from_utf8(waybill_scram::from_base64(encoded.trim()).ok()?).ok()?;
    (!login.contains('\0')).then_some(login)
}

/// An unknown user gets a decoy, so that it takes as long to refuse as a wrong password.
fn find(name: UserName, worker: &Mailbox<Mail>) -> Option<(Option<Arc<Account>>, Verifier)> {
    visit(worker, PATIENCE, |worker, _, answer| {
        let own = worker.clone();
        worker.spawn(async move {
            let Ok(account) = own.find_account(&name, Some(PATIENCE)).await else { return };
            let verifier = match account.as_ref().and_then(|it| it.with_user(|user| user.verifier.clone())) {
                Some(verifier) => Ok(verifier),
                None => own.decoy_verifier(&name).await,
            };
            verifier.into_iter().for_each(|verifier| _ = answer.send((account.clone(), verifier)));
        });
    })
}
