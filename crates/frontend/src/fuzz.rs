//! The fuzzer's way into the API: everything from a client's bytes to the core's queue, with no
//! socket. `tests/fuzz/README.md` has the rest.

use std::sync::{Arc, LazyLock};

use axum::{Router, body::Body, http::Request};
use bytes::Bytes;
use futures::{FutureExt, future::poll_immediate};
use lockstep_model::{Position, Topology, codec, txn::Txn};
use lockstep_sequencer::{Answer, Refusal};
use tokio::runtime::{self, Runtime};
use tower::ServiceExt;

use crate::{
    Client, Command, Commands, Frontend,
    codec::{convert, json, wire},
    services::http,
};
use lockstep_platform::{ClusterFile, reactor::Reactor};

static NODE: LazyLock<(Arc<Frontend>, Router, Runtime)> = LazyLock::new(|| {
    let cluster = ClusterFile::local(Topology { partitions: 7, lanes: 1 }, 7000).unwrap();
    let (name, commands) = (cluster.nodes[0].name, Commands::new(Reactor::new().unwrap().inbox()));
    let frontend = Arc::new(Frontend::new(cluster.into(), name, Default::default(), commands));
    let runtime = runtime::Builder::new_current_thread().enable_time().build().unwrap();
    (frontend.clone(), http::routes(frontend), runtime)
});

fn client() -> Client {
    Client::anyone(&NODE.0)
}

/// Takes one message of a pipeline, and returns the transactions that would be ordered.
pub fn grpc(bytes: &[u8]) -> Vec<Txn> {
    let (mut requests, mut admitted) = (Bytes::copy_from_slice(bytes), Vec::new());
    while let Ok(Some(encoded)) = wire::next_request(&mut requests) {
        NODE.0.prepare(encoded.clone(), &client());
        let Ok(request) = wire::request(encoded) else { continue };
        if let Ok(txn) = convert::transaction(&request) {
            assert_eq!(codec::decode::<Txn>(&codec::encode(&txn)).unwrap(), txn);
            admitted.push(txn);
        }
    }
    admitted
}

/// Renders an answer in both forms, as it would be for a client.
pub fn render(at: Position, outcome: lockstep_model::Outcome) {
    json::answer(&convert::answer(Answer::Decided(at, outcome))).to_string();
}

/// Takes `METHOD URI BODY`, and returns the reply's code. The core refuses whatever reaches it.
pub fn http(bytes: &[u8]) -> Option<u16> {
    let (frontend, router, runtime) = &*NODE;
    let mut parts = bytes.splitn(3, |&byte| byte == b' ');
    let request = Request::builder().method(parts.next()?).uri(parts.next()?).extension(client());
    let request = request.body(Body::from(parts.next().unwrap_or_default().to_vec())).ok()?;
    let mut reply = router.clone().oneshot(request).map(Result::unwrap).boxed();
    runtime.block_on(async {
        loop {
            if let Some(reply) = poll_immediate(&mut reply).await {
                return Some(reply.status().as_u16());
            }
            for command in frontend.commands.take() {
                let Command::Submit(batch) = command else { continue };
                for (ticket, _) in batch.submissions {
                    batch.mailbox.put(ticket, Answer::Refused(Refusal::Overloaded));
                }
            }
            tokio::task::yield_now().await;
        }
    })
}

#[test]
fn the_fuzzer_s_seeds_reach_the_core() {
    let seeds = |target: &str| {
        let files = std::fs::read_dir(format!("../../tests/fuzz/seeds/{target}")).unwrap();
        files.map(|file| std::fs::read(file.unwrap().path()).unwrap())
    };
    assert!(seeds("grpc").all(|seed| !grpc(&seed).is_empty()));
    assert!(seeds("http").all(|seed| http(&seed) == Some(429)));
    render(Position::default(), Ok(lockstep_model::Output::Rows(Vec::new())));
}
