//! Which keys a request may name.

use lockstep_model::txn::{Access, Draft, Mutation, Op};

#[test]
fn the_reserved_key_can_be_neither_read_nor_written() {
    let key = &b"\xfflockstep/tokens"[..];
    let read = Draft { id: None, accesses: vec![Access::read(key)], op: Op::Read };
    let op = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Delete(key.into())] };
    for draft in [read, Draft { id: None, accesses: Vec::new(), op }] {
        assert!(draft.seal(0).is_err());
    }
}
