//! Which cluster a call is for.
//!
//! A cluster's id does not tell it from a copy of its folders, or from a cluster that was founded with a copy of its
//! file. So `Describe` gives an *identity*, which adds the founding and the [site](Site), and callers send it back
//! unread in their [`Addressee`].
//!
//! A restored cluster answers to its parent's identity only if it has all the addresses of the parent's first lane.
//! Anywhere else it may be a drill, whose parent is alive.
//!
//! Invariant: a node serves only calls about itself until it has compared every part of the identity that the call names.

use std::{fmt, time::Instant};

use axum::http::request::Parts;
use lockstep_api::{Addressee, identity_of_id};
use lockstep_membership::{
    founding::{Founding, Holding},
    layout::Site,
};
use lockstep_model::{Digest, LaneId, NodeId, Zone, codec};

use crate::{
    Frontend,
    access::{
        guard::Denial,
        subject::{GET_STATUS, Subject},
    },
};

/// A node that has yet to join its cluster knows only some parts, and a node of 0.2.0 gives only the id.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Identity {
    id: String,
    founding: Option<Founding>,
    site: Option<Site>,
    /// A hash of the first lane's addresses.
    addresses: Option<u64>,
}

impl Frontend {
    pub(crate) fn identity(&self) -> Identity {
        Identity { addresses: Some(self.addresses()), ..self.identity_anywhere() }
    }

    /// Empty until it is pinned.
    pub(crate) fn founding(&self) -> String {
        self.identity_anywhere().founding.map(|it| it.to_string()).unwrap_or_default()
    }

    fn identity_anywhere(&self) -> Identity {
        let founding = self.standing.borrow().as_ref().map_or(self.cluster.founding, |it| it.pin);
        let (id, site) = (identity_of_id(&self.cluster.id), self.replacements.site());
        Identity { id, founding, site, addresses: None }
    }

    fn addresses(&self) -> u64 {
        let find = |zone| self.replacements.find(NodeId::Sequencer(LaneId(0), zone), &self.cluster);
        Digest::of(&[&codec::encode(&Zone::ALL.map(|zone| find(zone).map(|it| it.api)))]).short()
    }

    /// How this node names itself to the caller, and whether the call may go on.
    pub(crate) fn answer_to(
        &self,
        wanted: &Addressee,
        call: &Parts,
    ) -> (Addressee, Result<(), Denial>) {
        let has_read_folder = self.standing.borrow().is_some();
        let (own, name) = (self.identity_anywhere(), self.me.to_string());
        let named = Identity::parse(&wanted.cluster).filter(|named| match call.uri.path() {
            // Its answer has the founding and the site, so that its caller can explain a difference.
            "/lockstep.v1.Recovery/GetStanding" => named.id == own.id,
            GET_STATUS if named.id == own.id && self.is_stray_in(named) => true,
            _ => own.may_be(named) || self.is_restored_in_place_of(named),
        });
        let is_sure =
            |named: &Identity| Subject::of(call) == Subject::Node || own.knows_as_much_as(named);
        // Until it has read its folder, a node cannot tell whether it was restored from the caller's cluster.
        let is_stranger = named.is_none() && has_read_folder;
        // A caller needs no token to get this far, so it is told only what it has sent.
        let me = Addressee::new(if is_stranger { "" } else { &wanted.cluster }, &name);
        let is_for_me = named.as_ref().is_some_and(is_sure) && wanted.includes(&me);
        (me, is_for_me.then_some(()).ok_or_else(Denial::for_another_node))
    }

    /// Whether this sequencer waits in vain for peers at that cluster's addresses. Its status says why.
    fn is_stray_in(&self, named: &Identity) -> bool {
        self.is_sequencer()
            && self.log_clock.present_millis(Instant::now()).is_none()
            && named.addresses == Some(self.addresses())
    }

    fn is_restored_in_place_of(&self, named: &Identity) -> bool {
        let parent = match self.standing.borrow().as_ref().map(|it| &it.folder) {
            Some(Holding::Member(charter)) => charter.genesis.parent,
            _ => None,
        };
        parent.zip(named.founding).is_some_and(|(parent, it)| parent.founding == u64::from(it))
            && named.addresses == Some(self.addresses())
    }
}

impl Identity {
    fn may_be(&self, other: &Identity) -> bool {
        self.id == other.id
            && self.founding.zip(other.founding).is_none_or(|(own, other)| own == other)
            && self.site.zip(other.site).is_none_or(|(own, other)| own.is_same(&other))
    }

    fn knows_as_much_as(&self, other: &Identity) -> bool {
        self.founding.is_some() >= other.founding.is_some()
            && self.site.is_some() >= other.site.is_some()
    }

    fn parse(text: &str) -> Option<Identity> {
        fn optional<T>(part: Option<&str>, parse: fn(&str) -> Option<T>) -> Option<Option<T>> {
            part.filter(|it| !it.is_empty()).map_or(Some(None), |it| parse(it).map(Some))
        }
        let site = |hex: &str| {
            let number = u128::from_str_radix(hex, 16).ok()?;
            let [moves, files @ ..] = [96, 64, 32, 0].map(|shift| (number >> shift) as u32);
            Some(Site { moves, files })
        };
        let mut parts = text.split('.');
        Some(Identity {
            id: parts.next()?.into(),
            founding: optional(parts.next(), |it| it.parse().ok())?,
            site: optional(parts.next(), site)?,
            addresses: optional(parts.next(), |it| u64::from_str_radix(it, 16).ok())?,
        })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let site = |Site { moves, files: [a, b, c] }| format!("{moves:x}{a:08x}{b:08x}{c:08x}");
        let parts = [
            self.founding.map(|it| it.to_string()),
            self.site.map(site),
            self.addresses.map(|it| format!("{it:x}")),
        ];
        write!(f, "{}.{}", self.id, parts.map(Option::unwrap_or_default).join("."))
    }
}

#[test]
fn a_copy_and_a_second_founding_differ_from_the_cluster_whose_id_they_have() {
    let parse = |text: &str| Identity::parse(text).unwrap();
    let shop = parse("ab.0000000000000001.0.7");
    let copy = Identity { site: Some(Site { moves: 1, files: [5, 6, 7] }), ..shop.clone() };
    assert_eq!(parse(&copy.to_string()), copy);
    assert!(!copy.may_be(&shop) && !parse("ab.0000000000000002.0.7").may_be(&shop));

    let empty_folder = parse("ab...");
    assert!(empty_folder.may_be(&shop) && !empty_folder.knows_as_much_as(&shop));
    assert!(shop.may_be(&parse("ab")) && shop.knows_as_much_as(&parse("ab")));
    assert_eq!(Identity::parse("ab.x"), None);
}
