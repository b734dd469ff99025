//! The table of tokens: one value with a version, so that of two copies the newer is always known.
//!
//! It holds only hashes. A token has 256 random bits, so a fast hash is as good as a slow one.
//! It has one encoding, with a checksum, in the catalog, in gossip and under the seal of each node's file.
//!
//! The root token is not in it. Each node has its hash in a file, so that a new cluster can be used
//! at all, and so that whoever controls the machines can always get back in.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lockstep_membership::copy::Versioned;
use lockstep_model::{Digest, Tenant, Weight, limits, revoked::Revoked, txn::validate_name};
use lockstep_storage::sealed;
use serde::{Deserialize, Serialize, de};

use super::Rights;

pub(super) const ROOT: &str = "root";
/// What creating tokens leaves free, so that a full table can still take weights and note revoked roots.
const SPARE_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The number of changes so far, which is also the table's version in the catalog.
    pub version: u64,
    pub(super) tokens: BTreeMap<String, Entry>,
    pub(super) revoked_roots: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub tenant: Tenant,
    pub hash: String,
    pub rights: Rights,
    #[serde(default)]
    pub weight: Weight,
}

/// A token in force.
pub struct Listed<'a> {
    pub name: &'a str,
    pub hash: &'a str,
    pub rights: Rights,
    pub tenant: Tenant,
    pub weight: Weight,
}

impl Versioned for Table {
    type Error = serde_json::Error;

    fn version(&self) -> u64 {
        self.version
    }

    fn encode(&self) -> Bytes {
        sealed::seal(&(serde_json::to_string(self).expect("every field is plain JSON") + "\n"))
            .into()
    }

    fn decode(bytes: &[u8]) -> serde_json::Result<Table> {
        let text =
            sealed::unseal(bytes).ok_or_else(|| de::Error::custom("it fails its checksum"))?;
        serde_json::from_str(text)
    }

    /// A token's number tells when it was created. If `earlier` lacks an older one, it was revoked.
    fn revives(&self, earlier: &Table) -> bool {
        let was_revoked = |(name, entry): (&String, &Entry)| {
            u64::from(entry.tenant.0.saturating_sub(Tenant::ROOT.0)) <= earlier.version
                && earlier.tokens.get(name).is_none_or(|then| then.hash != entry.hash)
        };
        self.tokens.iter().any(was_revoked)
            || !self.revoked_roots.starts_with(&earlier.revoked_roots)
    }
}

impl Table {
    pub fn in_force<'a>(&'a self, root_hash: &'a str) -> impl Iterator<Item = Listed<'a>> {
        let root_stands = !self.revoked_roots.iter().any(|revoked| revoked == root_hash);
        let root = root_stands.then(|| Listed {
            name: ROOT,
            hash: root_hash,
            rights: Rights::ADMIN,
            tenant: root_after(self.revoked_roots.len()),
            weight: Weight::default(),
        });
        let others = self.tokens.iter().map(|(name, Entry { tenant, hash, rights, weight })| {
            Listed { name, hash, rights: rights.clone(), tenant: *tenant, weight: *weight }
        });
        root.into_iter().chain(others)
    }

    /// The numbers that no token in force has, and that none will get.
    pub fn revoked(&self) -> Revoked {
        let in_force = BTreeSet::from_iter(self.tokens.values().map(|it| it.tenant));
        let given = (1..=self.version as u32).map(|version| Tenant(Tenant::ROOT.0 + version));
        let mut roots = (0..self.revoked_roots.len()).map(root_after);
        let first_root = roots.next();
        first_root
            .into_iter()
            .chain(given.filter(|it| !in_force.contains(it)))
            .chain(roots)
            .chain(BTreeSet::from_iter(self.revoked_roots.iter().map(|it| mark_of_root(it))))
            .collect()
    }

    pub fn with(
        mut self,
        name: &str,
        hash: &str,
        rights: Rights,
        weight: Weight,
    ) -> Result<Table, String> {
        validate_name(&name.into()).map_err(|invalid| invalid.0)?;
        // Versions only grow, so no number is ever given twice.
        let tenant = Tenant(Tenant::ROOT.0 + 1 + self.version as u32);
        let entry = Entry { tenant, hash: hash.into(), rights, weight };
        if name == ROOT || self.tokens.insert(name.into(), entry).is_some() {
            return Err(format!("the name `{name}` is taken: revoke that token, or use another"));
        }
        self.version += 1;
        if self.encode().len() > limits::VALUE_BYTES - SPARE_BYTES {
            return Err("the table of tokens is full: revoke some".into());
        }
        Ok(self)
    }

    pub fn with_weight(mut self, name: &str, weight: Weight) -> Result<Table, String> {
        if name == ROOT {
            return Err(
                "the root token's weight is always 1: give the work a token of its own".into()
            );
        }
        self.tokens.get_mut(name).ok_or_else(|| unknown(name))?.weight = weight;
        self.version += 1;
        Ok(self)
    }

    /// The next version, which lacks what a later table has revoked, with the names of that. `None` if that is nothing.
    pub fn without_revoked_by(mut self, later: &Table) -> Option<(Table, Vec<String>)> {
        let is_revoked = |name: &String, entry: &mut Entry| {
            later.tokens.get(name).is_none_or(|it| it.hash != entry.hash)
        };
        let mut names = Vec::from_iter(self.tokens.extract_if(.., is_revoked).map(|it| it.0));
        for root in &later.revoked_roots {
            if !self.revoked_roots.contains(root) {
                self.revoked_roots.push(root.clone());
                names.push(ROOT.into());
            }
        }
        self.version += 1;
        (!names.is_empty()).then_some((self, names))
    }

    pub fn without(mut self, name: &str, root_hash: &str) -> Result<Table, String> {
        if !self.in_force(root_hash).any(|token| token.name == name) {
            return Err(unknown(name));
        }
        if self.tokens.remove(name).is_none() {
            self.revoked_roots.push(root_hash.into());
        }
        self.version += 1;
        Ok(self)
    }
}

/// Stands for a root token among the revoked numbers. Its own number depends on the table, which a node may lack.
pub(super) fn mark_of_root(hash: &str) -> Tenant {
    Tenant(3 << 30 | (Digest::of(&[hash.as_bytes()]).short() >> 35) as u32)
}

fn root_after(revoked_roots: usize) -> Tenant {
    if revoked_roots == 0 { Tenant::ROOT } else { Tenant(Tenant::NODE.0 + revoked_roots as u32) }
}

fn unknown(name: &str) -> String {
    format!("no token in force is named {name:.64}")
}

#[cfg(test)]
mod tests {
    use lockstep_model::codec::FORMAT_VERSION;

    use super::*;

    fn with(table: Table, name: &str) -> Table {
        table.with(name, &format!("hash of {name}"), Rights::ADMIN, Weight::default()).unwrap()
    }

    #[test]
    fn no_flipped_bit_goes_unnoticed() {
        let whole = with(Table::default(), "checkout").encode();
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Table::decode(&damaged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_table_revives_a_token_only_if_no_changes_could_have_led_to_it() {
        let both = with(with(Table::default(), "kept"), "stolen");
        let revoked = both.clone().without("stolen", "").unwrap();
        let replaced = revoked.clone().with("stolen", "new", Rights::ADMIN, Weight::default());
        let rootless = replaced.clone().unwrap().without(ROOT, "hash of root").unwrap();
        let history = [Table::default(), both, revoked, replaced.unwrap(), rootless];
        for (at, table) in history.iter().enumerate() {
            assert!(!history[..=at].iter().any(|earlier| table.revives(earlier)), "{table:?}");
        }
        for (older, newer) in [(1, 2), (1, 3), (3, 4)] {
            assert!(Table { version: 99, ..history[older].clone() }.revives(&history[newer]));
        }
    }

    #[test]
    fn the_numbers_of_revoked_tokens_are_never_those_of_later_ones() {
        let table = with(with(Table::default(), "kept"), "stolen").without("stolen", "").unwrap();
        let table = with(table.without(ROOT, "first").unwrap(), "later");
        let second_root = table.in_force("second").next().unwrap().tenant;
        assert!([Tenant::ROOT, Tenant(3)].iter().all(|&it| table.revoked().contains(it)));
        assert!(!table.in_force("second").any(|it| table.revoked().contains(it.tenant)));
        assert!(table.without(ROOT, "second").unwrap().revoked().contains(second_root));
    }

    #[test]
    fn a_change_to_the_tables_format_comes_with_a_new_version() {
        let shop = Rights::new("application", vec!["shop.*".into()], true).unwrap();
        let reader = Rights::new("read-only", Vec::new(), false).unwrap();
        let table = with(Table::default(), "a").with("b", "2", shop, Weight::default()).unwrap();
        let table = table.with("c", "3", reader, Weight::default()).unwrap();
        let table = table.without(ROOT, "hash of root").unwrap();
        let pinned = concat!(
            r#"{"version":4,"tokens":{"a":{"tenant":2,"hash":"hash of a","rights":{"role":"admin","#,
            r#""procedures":[],"read":false},"weight":1},"b":{"tenant":3,"hash":"2","rights":{"#,
            r#""role":"application","procedures":["shop.*"],"read":true},"weight":1},"c":{"#,
            r#""tenant":4,"hash":"3","rights":{"role":"read-only","procedures":[],"read":false},"#,
            r#""weight":1}},"revoked_roots":["hash of root"]}"#,
            "\nchecksum: 3791804b\n"
        );
        assert_eq!((FORMAT_VERSION, str::from_utf8(&table.encode()).unwrap()), (19, pinned));
        assert_eq!(Table::decode(pinned.as_bytes()).unwrap(), table);
    }
}
