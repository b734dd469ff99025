//! The job that reads rows for a sibling that mends its store.

use std::{ops::Range, sync::Arc};

use lockstep_model::{
    Blob, NodeId,
    message::Rows,
    store::{Fault, StateStore, View},
};

/// What a row costs beyond its bytes, so that a message of tiny rows stays small.
const ROW_OVERHEAD_BYTES: usize = 64;

pub struct Lending {
    pub to: NodeId,
    /// Without one, it reads the store as it is.
    pub view: Option<Arc<dyn View>>,
    pub request: u64,
    pub keys: Range<Blob>,
    pub max_bytes: usize,
}

impl Lending {
    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<Rows, Fault> {
        let Lending { view, request, keys, max_bytes, .. } = self;
        let view = view.unwrap_or_else(|| store.clone().snapshot());
        let (mut reply, mut bytes) =
            (Rows { request, until: keys.end.clone(), rows: Vec::new() }, 0);
        view.scan(&keys.start, &keys.end, &mut |key, value| {
            if bytes >= max_bytes {
                reply.until = key.into();
                return false;
            }
            bytes += key.len() + value.len() + ROW_OVERHEAD_BYTES;
            reply.rows.push((key.into(), value.into()));
            true
        })?;
        Ok(reply)
    }
}
