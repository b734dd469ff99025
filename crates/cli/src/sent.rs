//! Shows the calls that a transaction has sent, for `lockstep try` and `lockstep explain`.

use lockstep_frontend::data_json;
use lockstep_model::timer::{
    keys,
    parcel::{self, Sent},
};
use serde_json::{Value, json};

use crate::{
    output::legible,
    pasting::word,
    trial::{declaration_json, flag},
};

pub struct SentCalls(Vec<Sent>);

impl SentCalls {
    /// From a transaction's writes, each with its value before and after.
    pub fn of<'a>(
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>, Option<&'a [u8]>)>,
    ) -> SentCalls {
        let parcels = writes.filter(|(key, ..)| parcel::is_key(key));
        let added = parcels.filter_map(|(_, old, new)| new?.strip_prefix(old.unwrap_or_default()));
        SentCalls(added.flat_map(parcel::calls).collect())
    }

    pub fn lines(&self) -> Vec<String> {
        let line = |Sent { timer, due_ms, keys }: &Sent| {
            let mut words = vec![legible(&timer.procedure), word(&timer.argument)];
            words.extend(keys::accesses(keys).map(|it| flag(&it)));
            words.extend((*due_ms > 0).then(|| format!("(due at {due_ms})")));
            words.join(" ")
        };
        self.0.iter().map(line).collect()
    }

    pub fn add_to(&self, object: &mut Value) {
        let call = |Sent { timer, due_ms, keys }: &Sent| {
            json!({
                "procedure": legible(&timer.procedure),
                "argument": data_json(&timer.argument),
                "due_ms": due_ms,
                "declare": declaration_json(&Vec::from_iter(keys::accesses(keys))),
            })
        };
        if !self.0.is_empty() {
            object["sent"] = self.0.iter().map(call).collect();
        }
    }
}
