//! A request from the API's own message, as a proxy receives it.

use std::time::Duration;

use lockstep_api::{self as api, request::Operation};
use prost::Message;

use super::*;

/// What is wrong with the operation, the cluster will say. Its `sequence` and `attempt` are left behind.
impl From<api::Request> for Request {
    fn from(message: api::Request) -> Request {
        let mut request = match message.operation {
            Some(operation) => of_operation(operation),
            None => Request { mistake: Some("the request has no operation"), ..Request::default() },
        };
        (request.id, request.id_is_random) = (Id::from_slice(&message.id), message.id_is_random);
        (request.saved_only, request.sent_after_ms) = (message.saved_only, message.sent_after_ms);
        let timeout_ms = Some(message.timeout_ms).filter(|&it| it > 0);
        Request { timeout: timeout_ms.map(|it| Duration::from_millis(it.into())), ..request }
    }
}

fn of_operation(operation: Operation) -> Request {
    match operation {
        Operation::Read(it) => {
            let read =
                it.prefixes.iter().fold(it.keys.iter().fold(Read::new(), Read::key), Read::prefix);
            let Read(request) = it.ranges.into_iter().map(Range).fold(read, Read::range);
            Request { max_age_ms: it.max_age_ms, min_epoch: it.min_epoch, ..request }
        }
        Operation::Update(it) => {
            let mut request = Request::new(UPDATE, it.encode_to_vec());
            it.checks.iter().for_each(|check| request.touch(&check.key, false, 0));
            it.mutations.iter().for_each(|mutation| request.touch(&mutation.key, true, 1));
            request
        }
        Operation::Call(it) => {
            let mut call = it.args.iter().fold(Call::new(&it.procedure), Call::arg);
            call = it.reads.iter().fold(call, Call::read);
            call = it.writes.iter().fold(call, Call::write);
            call = it.read_prefixes.iter().fold(call, Call::read_prefix);
            call = it.write_prefixes.iter().fold(call, Call::write_prefix);
            call = if it.discover { call.discover() } else { call };
            call = it.deposits.iter().fold(call, Call::deposit);
            it.ranges.into_iter().map(Range).fold(call, Call::range).into()
        }
        Operation::Deploy(it) => Request::change(DEPLOY, it.encode_to_vec(), it.version),
        Operation::RollBack(it) => Request::change(ROLL_BACK, it.encode_to_vec(), it.version),
        Operation::Disable(it) => Request::change(DISABLE, it.encode_to_vec(), it.version),
        Operation::Enable(it) => Request::change(ENABLE, it.encode_to_vec(), it.version),
        Operation::ListModules(_) => Request::list_modules(),
        Operation::LookUp(_) => Request::new(LOOK_UP, Vec::new()),
        Operation::ImportReceipt(it) => Request::import_receipt(it.receipt),
    }
}

impl Request {
    /// Whether it changes a module, and names no version that would make a second copy harmless.
    pub(crate) fn is_unrepeatable(&self) -> bool {
        self.mistake == Some(UNNAMED_VERSION)
    }
}
