//! What the holder of a token may do.
//!
//! A token is looked up once a call, and a pipeline is one call. After that, a request costs two
//! atomic loads and a match on its operation.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use lockstep_api::{self as api, request::Operation};
use lockstep_model::{Tenant, Weight, txn::validate_name};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

const MAX_PROCEDURES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Admin,
    Application,
    ReadOnly,
    /// May also read change logs and snapshots, which hold all data and the table of tokens.
    Backup,
    /// May also read the change feed.
    Feed,
    /// May also read all that is recorded of a transaction, and the code that it called.
    Explain,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    pub role: Role,
    /// `MODULE.PROCEDURE` or `MODULE.*`. Only an application has any.
    pub procedures: Vec<String>,
    /// Whether an application may also do what a read-only token may.
    pub read: bool,
}

/// A token in force, shared by all the calls that came with it.
#[derive(Debug)]
pub struct Grant {
    pub name: String,
    pub rights: Rights,
    pub tenant: Tenant,
    /// Changed in place, so that calls which are already open see the change.
    weight: AtomicU8,
    /// It has no permits, and is closed on revocation: cheap to test, and it can be waited for.
    alive: Semaphore,
}

impl Role {
    const ALL: [Role; 6] =
        [Role::Admin, Role::Application, Role::ReadOnly, Role::Backup, Role::Feed, Role::Explain];

    pub fn name(self) -> &'static str {
        match self {
            Role::Admin => "admin",
            Role::Application => "application",
            Role::ReadOnly => "read-only",
            Role::Backup => "backup",
            Role::Feed => "feed",
            Role::Explain => "explain",
        }
    }
}

impl Rights {
    pub const ADMIN: Rights = Rights { role: Role::Admin, procedures: Vec::new(), read: false };

    pub fn new(role: &str, procedures: Vec<String>, read: bool) -> Result<Rights, String> {
        let role = Role::ALL.into_iter().find(|known| known.name() == role);
        let role = role.ok_or(
            "the role must be `admin`, `application`, `read-only`, `backup`, `feed` or `explain`",
        )?;
        if role != Role::Application && (read || !procedures.is_empty()) {
            return Err("only an application's token names procedures, or adds reading".into());
        }
        if role == Role::Application && !(1..=MAX_PROCEDURES).contains(&procedures.len()) {
            return Err(format!("name 1 to {MAX_PROCEDURES} procedures that it may call"));
        }
        check_procedure_patterns(&procedures)?;
        Ok(Rights { role, procedures, read })
    }

    pub fn may_read(&self) -> bool {
        self.role != Role::Application || self.read
    }

    /// The [objection](Rights::objection) to a call of this procedure.
    #[inline]
    pub fn objection_to_call(&self, procedure: &str) -> Option<&'static str> {
        let is_allowed = self.role == Role::Admin || names_procedure(&self.procedures, procedure);
        (!is_allowed).then_some("call this procedure")
    }

    /// What it is in `request` that these rights do not cover, if anything.
    pub fn objection(&self, request: &api::Request) -> Option<&'static str> {
        match request.operation.as_ref()? {
            _ if self.role == Role::Admin => None,
            Operation::Call(call) => self.objection_to_call(&call.procedure),
            Operation::Update(_) => Some("update keys directly"),
            Operation::Deploy(_) => Some("deploy"),
            Operation::ImportReceipt(_) => Some("import receipts"),
            Operation::RollBack(_) => Some("roll back"),
            Operation::Disable(_) | Operation::Enable(_) => Some("disable or enable procedures"),
            // A look-up gives away any caller's result, so it is as much a read as the others.
            _ if !self.may_read() => Some("read, list modules or look up ids"),
            Operation::LookUp(_) => None,
            // Its receipt would take room on disk for ever, and deny the id to whoever meant to use it.
            Operation::Read(_) | Operation::ListModules(_) => {
                (!request.id.is_empty()).then_some("give a read an id")
            }
        }
    }
}

pub fn check_procedure_patterns(patterns: &[String]) -> Result<(), String> {
    let is_name = |name: &str| validate_name(&name.into()).is_ok();
    let is_pattern = |(module, name)| is_name(module) && (name == "*" || is_name(name));
    match patterns.iter().find(|pattern| !pattern.split_once('.').is_some_and(is_pattern)) {
        Some(bad) => Err(format!("write {bad:?} as MODULE.PROCEDURE or MODULE.*")),
        None => Ok(()),
    }
}

#[inline]
pub fn names_procedure(patterns: &[String], procedure: &str) -> bool {
    patterns.iter().any(|pattern| match pattern.strip_suffix('*') {
        Some(module) => procedure.starts_with(module),
        None => pattern == procedure,
    })
}

impl Grant {
    pub fn new(name: &str, rights: Rights, tenant: Tenant) -> Grant {
        let weight = Weight::default().0.get().into();
        Grant { name: name.into(), rights, tenant, weight, alive: Semaphore::new(0) }
    }

    #[inline]
    pub fn weight(&self) -> Weight {
        Weight(self.weight.load(Relaxed).try_into().expect("only a weight is stored"))
    }

    pub fn set_weight(&self, weight: Weight) {
        self.weight.store(weight.0.get(), Relaxed);
    }

    pub fn is_revoked(&self) -> bool {
        self.alive.is_closed()
    }

    pub async fn revoked(&self) {
        _ = self.alive.acquire().await;
    }

    pub fn revoke(&self) {
        self.alive.close();
    }

    /// The message that goes with the code `forbidden`.
    pub fn may_not(&self, deed: &str) -> String {
        format!("the {} token `{}` may not {deed}", self.rights.role.name(), self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_names_one_procedure_or_one_module_and_nothing_that_merely_starts_like_it() {
        let patterns = ["shop.buy", "chat.*"].map(String::from).into();
        let rights = Rights::new("application", patterns, false).unwrap();
        let may_call = |procedure: &str| {
            let call = api::Call { procedure: procedure.into(), ..Default::default() };
            let operation = Some(Operation::Call(call));
            rights.objection(&api::Request { operation, ..Default::default() }).is_none()
        };
        assert!(["shop.buy", "chat.say"].into_iter().all(may_call));
        assert!(!["shop.buy_all", "shop.mint", "chatter.say", "*", ""].into_iter().any(may_call));
        for bad in ["*", "shop", "shop.b*", "*.buy", "shop."] {
            assert!(Rights::new("application", vec![bad.into()], false).is_err(), "{bad}");
        }
    }
}
