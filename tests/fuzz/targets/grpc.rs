//! A pipeline's message, through decoding and sealing to execution and the answer. A transaction
//! that made a replica panic would be in the log for good, so admission must let none through.

#![no_main]

use std::cell::RefCell;

use lockstep_frontend::fuzz;
use lockstep_fuzz::{module, workspace};
use lockstep_model::{
    Env, ExecResult, Runtime,
    catalog::{Catalog, Module},
    evaluate,
    txn::Op,
};
use lockstep_procedure::Sandbox;

thread_local! {
    static MARKETPLACE: RefCell<(Sandbox, Module)> = RefCell::new((
        Sandbox::new(),
        module(include_bytes!("../../../examples/marketplace/marketplace.wasm")),
    ));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for txn in fuzz::grpc(bytes) {
        let (env, mut rows) = (Env::default(), workspace(&txn.read_write_set.accesses));
        MARKETPLACE.with_borrow_mut(|(sandbox, marketplace)| match &txn.op {
            op if op.changes_catalog() => {}
            Op::Call { procedure, args, .. } => {
                _ = sandbox.call(marketplace, procedure, args, &mut rows)
            }
            _ => {
                let ran = evaluate(&txn, env, false, None, &mut rows, &Catalog::default(), sandbox);
                if let (ExecResult::Decided(at, outcome), _) = ran {
                    fuzz::render(at, outcome);
                }
            }
        });
        for (key, _) in rows.take_changes() {
            let mut declared = txn.read_write_set.accesses.iter();
            assert!(declared.any(|access| access.is_write() && access.covers(&key)), "wrote {key}");
        }
    }
});
