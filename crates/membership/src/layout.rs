//! What a folder does when it starts with other addresses than it last ran with.
//!
//! # The problem
//!
//! A folder cannot tell whether it has been moved or copied. If it was copied, the original still
//! runs, and the two must never meet: both would vote under one name, and the log would fork.
//!
//! # The idea
//!
//! Assume a copy. A folder remembers the addresses that it last ran with, its [`Layout`], and there
//! are only two ways for it to run at a new one:
//!
//! - **The whole cluster moves.** The cluster file gives every node a new address. The folder then
//!   drops the remembered addresses of replacements, which would lead back to the original, and
//!   goes to a new [`Site`]. Nodes of different sites exchange nothing, and no move leads back.
//! - **One node moves,** by `lockstep replace`. That [fences](crate::fencing) the original.
//!
//! A folder that has a new address while some other node keeps its old one refuses to start.
//!
//! A copy whose cluster file is unchanged, because its host names resolve differently, sees no move.
//! [`dial_back`](crate::dial_back) keeps that one out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use lockstep_model::{Digest, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::fencing::{Fence, Named};

/// A machine's addresses, as the cluster file advertises them. They need not be where it listens.
pub trait Located: Named {
    /// Where the other nodes reach it.
    fn peer_address(&self) -> &str;
    /// Where clients reach it. Unlike the other, it is the same in every node's cluster file.
    fn api_address(&self) -> &str;
}

/// Which of the clusters that have grown from one founding a node belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    /// How often the whole cluster has moved.
    pub moves: u32,
    /// Hashes of the addresses in the cluster file of the last move, and in that file's next two
    /// versions. So a mistyped address can be corrected after some nodes have started.
    pub files: [u32; 3],
}

impl Site {
    pub fn is_same(&self, other: &Site) -> bool {
        self.moves == other.moves && self.files.iter().any(|file| other.files.contains(file))
    }

    fn add_file(&mut self, hash: u32) {
        let [first, later @ ..] = &mut self.files;
        if self.moves > 0
            && !later.contains(&hash)
            && let Some(unused) = later.iter_mut().find(|it| *it == first)
        {
            *unused = hash;
        }
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{:08x}", self.moves, self.files[0])
    }
}

fn hash_of<Node: Located>(file: &[Node]) -> u32 {
    let by_name: BTreeMap<_, _> = file.iter().map(|it| (it.name(), it.api_address())).collect();
    Digest::of(&[&codec::encode(&by_name)]).short() as u32
}

/// Where a folder last ran. It is stored together with the folder's [`Fence`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layout {
    pub site: Site,
    /// Every address that this folder's node is known to have had at this site.
    own: BTreeSet<String>,
    /// The cluster file's peer addresses, by node name.
    listed: BTreeMap<String, String>,
}

/// The cluster file gives the folder's node a new address, but `stays` keeps the one that it had.
#[derive(Debug)]
pub struct PartlyMoved<Node> {
    pub was_at: String,
    pub stays: Node,
}

impl Layout {
    /// The layout of a folder that joins `site` now, with this cluster file.
    pub fn new<Node: Located>(site: Site, fence: &Fence<Node>, file: &[Node]) -> Layout {
        let mut layout = Layout { site, own: BTreeSet::new(), listed: BTreeMap::new() };
        layout.stay(fence, file);
        layout
    }

    /// Takes in the cluster file with which the folder starts. The caller must store the layout and
    /// the fence before the node greets anyone.
    pub fn follow<Node: Located>(
        &mut self,
        fence: &mut Fence<Node>,
        file: &[Node],
    ) -> Result<(), PartlyMoved<Node>> {
        let entry = |name| file.iter().find(|node| node.name() == name);
        let own = entry(fence.name()).map(Located::peer_address);
        // A file may go on listing an address that a replacement has left.
        if own.is_none_or(|own| self.own.contains(own)) {
            // Only a file that has this node where it is can be this site's.
            if own == self.address(fence, fence.name()) {
                self.site.add_file(hash_of(file));
            }
            self.stay(fence, file);
            return Ok(());
        }
        let is_unmoved =
            |node: &&Node| self.address(fence, node.name()) == Some(node.peer_address());
        if let Some(stays) = file.iter().find(is_unmoved) {
            let was_at = self.address(fence, fence.name()).unwrap_or_default().into();
            return Err(PartlyMoved { was_at, stays: stays.clone() });
        }
        fence.relocate(|name| entry(name).cloned());
        *self = Layout::new(
            Site { moves: self.site.moves + 1, files: [hash_of(file); 3] },
            fence,
            file,
        );
        Ok(())
    }

    /// Takes in the cluster file, and concludes nothing from it. For a folder that has just claimed
    /// its name.
    pub fn stay<Node: Located>(&mut self, fence: &Fence<Node>, file: &[Node]) {
        let address = |node: &Node| (node.name().to_string(), node.peer_address().to_string());
        self.listed = file.iter().map(address).collect();
        let own = [
            self.listed.get(&fence.name().to_string()).map(String::as_str),
            self.address(fence, fence.name()),
        ];
        let own: Vec<_> = own.into_iter().flatten().map(String::from).collect();
        self.own.extend(own);
    }

    /// Whether the cluster file has the node where the folder knows it to be.
    pub fn is_listed<Node: Located>(&self, fence: &Fence<Node>, name: NodeId) -> bool {
        self.address(fence, name) == self.listed.get(&name.to_string()).map(String::as_str)
    }

    /// Where the folder last knew a node to be.
    fn address<'a, Node: Located>(
        &'a self,
        fence: &'a Fence<Node>,
        name: NodeId,
    ) -> Option<&'a str> {
        let replaced = fence.replacement_of(name).map(|latest| latest.node.peer_address());
        replaced.or_else(|| self.listed.get(&name.to_string()).map(String::as_str))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Incarnation, Topology};

    use super::*;
    use crate::fencing::Replacement;

    #[derive(Clone, Debug)]
    struct At(NodeId, &'static str);

    impl Named for At {
        fn name(&self) -> NodeId {
            self.0
        }
    }

    impl Located for At {
        fn peer_address(&self) -> &str {
            self.1
        }

        fn api_address(&self) -> &str {
            self.1
        }
    }

    fn file(hosts: &'static str) -> Vec<At> {
        let names = Topology { lanes: 1, partitions: 1 }.sequencers();
        names.zip(hosts.split(' ')).map(|(name, host)| At(name, host)).collect()
    }

    /// The folder of a zone's sequencer, founded on `a b c`. The host `d` has since replaced `c`.
    fn folder(zone: usize) -> (Layout, Fence<At>) {
        let (file, node) = (file("a b c"), file("a b d").remove(2));
        let mut fence = Fence::restore(file[zone].0, Default::default());
        match zone {
            2 => fence.claim(node, 0, 0),
            _ => fence
                .learn(vec![Replacement { incarnation: Incarnation { number: 1, lot: 0 }, node }]),
        }
        (Layout::new(Site::default(), &fence, &file), fence)
    }

    /// The site and the third node's address, after a start with each file in turn.
    fn start(zone: usize, files: &[&'static str]) -> Result<(Site, &'static str), &'static str> {
        let (mut layout, mut fence) = folder(zone);
        for hosts in files {
            layout.follow(&mut fence, &file(hosts)).map_err(|partly| partly.stays.1)?;
        }
        Ok((layout.site, fence.replacements()[0].node.1))
    }

    #[test]
    fn a_file_that_is_brought_up_to_date_or_rolled_back_moves_nothing() {
        for zone in 0..3 {
            assert_eq!(start(zone, &["a b d", "a b c"]), Ok((Site::default(), "d")));
        }
    }

    #[test]
    fn a_whole_move_forgets_where_a_replacement_was_and_cannot_be_undone() {
        let [first, .., third] = [0, 1, 2].map(|zone| start(zone, &["x y z", "x y z"]).unwrap());
        assert_eq!((first, third.1), (third, "z"));
        let (back, _) = start(0, &["x y z", "a b d"]).unwrap();
        let (elsewhere, _) = start(0, &["u y z"]).unwrap();
        assert!([Site::default(), back, elsewhere].iter().all(|other| !first.0.is_same(other)));
    }

    #[test]
    fn mistyped_addresses_can_be_corrected_during_a_move() {
        let (early, _) = start(0, &["x typo oops", "x y oops", "x y z", "x y later"]).unwrap();
        assert!(early.is_same(&start(1, &["x y z"]).unwrap().0));
    }

    #[test]
    fn a_folder_at_a_new_address_does_not_start_beside_a_node_that_stays() {
        assert_eq!(start(0, &["x b c"]), Err("b"));
        assert_eq!(start(0, &["x y d"]), Err("d"));
        assert_eq!(start(2, &["a y z"]), Err("a"));
    }
}
