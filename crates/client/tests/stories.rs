//! The client against sequencers that go quiet, refuse and die.

mod fake;

use std::time::Duration;

use fake::{Cluster, Manner, TIMEOUT_SHORT};
use futures::future::join_all;
use lockstep_client::{Answer, Call, Options, Read, Request, Update};
use lockstep_model::PartitionId;

fn write() -> Request {
    Update::new().add("{alice}/coins", 1).into()
}

fn code(answer: &Answer) -> &str {
    &answer.reason().expect("a reason").code
}

#[tokio::test]
async fn a_quiet_sequencer_is_hedged_around_under_the_same_id_and_then_avoided() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    cluster.set("seq-0-0", Manner::Silent);
    while cluster.ids_seen_by("seq-0-0").is_empty() {
        client.execute(write()).await.committed().unwrap();
    }
    let stranded = cluster.ids_seen_by("seq-0-0");
    assert!(cluster.ids_seen_by("seq-1-1").contains(&stranded[0]), "another lane and zone");

    for _ in 0..50 {
        client.execute(write()).await.committed().unwrap();
    }
    assert_eq!(cluster.ids_seen_by("seq-0-0"), stranded);
}

#[tokio::test]
async fn load_is_spread_over_the_lane_leaders() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    while ["seq-0-0", "seq-1-1"].iter().any(|name| cluster.ids_seen_by(name).len() < 1000) {
        assert!(cluster.copies_seen() < 200_000, "a leader is left idle");
        for answer in join_all((0..1000).map(|_| client.execute(write()))).await {
            answer.committed().unwrap();
        }
    }
}

#[tokio::test]
async fn a_request_outlives_its_sequencer() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::HangUp);
    cluster.set("seq-0-2", Manner::Commit);
    for _ in 0..20 {
        client.execute(write()).await.committed().unwrap();
    }
    let (lost, committed) = (cluster.ids_seen_by("seq-0-0"), cluster.ids_seen_by("seq-0-2"));
    assert!(!lost.is_empty());
    assert!(lost.iter().all(|id| committed.contains(id)), "a retry keeps its id");
}

#[tokio::test]
async fn overload_goes_back_to_the_caller_and_other_refusals_are_retried() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Refuse("hot_key"));
    let answer = client.execute(write()).await;
    assert!(matches!(answer, Answer::Refused(_)) && code(&answer) == "hot_key", "{answer}");
    assert_eq!(client.execute(write()).await, answer);

    cluster.set_all(Manner::Refuse("no_leader"));
    cluster.set("seq-0-1", Manner::Commit);
    cluster.set("seq-0-2", Manner::Commit);
    client.execute(write()).await.committed().unwrap();
}

#[tokio::test]
async fn a_refusal_of_one_copy_proves_nothing_about_another() {
    for first_copy in [Manner::Silent, Manner::HangUp] {
        let cluster = Cluster::start(1).await;
        let client = cluster.client(Options::default()).await;
        cluster.set_all(Manner::Refuse("overloaded"));
        cluster.set("seq-0-0", first_copy);
        let answer = client.execute(write().timeout(TIMEOUT_SHORT)).await;
        assert!(matches!(answer, Answer::Unknown(_)), "{answer}");
    }
}

#[tokio::test]
async fn retries_end_before_the_cluster_can_forget_the_id() {
    let cluster = Cluster::remembering_ids_for(2, 1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Silent);
    let answer = client.execute(write().timeout(Duration::from_secs(300)));
    let answer = tokio::time::timeout(Duration::from_secs(60), answer).await.expect("it gives up");
    assert!(matches!(answer, Answer::Unknown(_)), "{answer}");
}

#[test]
fn what_cannot_write_gets_no_id_and_so_may_return_much() {
    let has_id = |request: Request| request.identified().get_id().is_some();
    let view = || Call::new("shop.view").read("{ann}/coins").read_prefix("{ann}/i/");
    assert!(!has_id(Read::new().key("a").prefix("{b}").into()) && !has_id(view().into()));
    assert!(has_id(view().discover().into()) && has_id(view().write("c").into()));
}

#[tokio::test]
async fn saved_is_remembered_when_the_outcome_never_comes() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Refuse("overloaded"));
    cluster.set("seq-0-0", Manner::Save);
    assert!(matches!(client.execute(write()).await, Answer::Saved(_)));
    assert!(cluster.copies_seen() > 1, "it asked again for the outcome");
}

#[tokio::test]
async fn slow_requests_on_a_lively_stream_do_not_double_the_load() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Dawdle);
    let answers = join_all((0..1000).map(|_| client.execute(write().timeout(TIMEOUT_SHORT)))).await;
    assert!(answers.iter().all(|answer| code(answer) == "timeout"));
    assert!((1001..=1050).contains(&cluster.copies_seen()), "{}", cluster.copies_seen());
}

#[tokio::test]
async fn when_every_sequencer_is_silent_the_load_is_not_multiplied() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Silent);
    let answers = join_all((0..1000).map(|_| client.execute(write().timeout(TIMEOUT_SHORT)))).await;
    assert!(answers.iter().all(|answer| matches!(answer, Answer::Unknown(_))));
    assert!((1000..=1050).contains(&cluster.copies_seen()), "{}", cluster.copies_seen());
}

#[tokio::test]
async fn a_full_client_refuses_rather_than_queue_without_end() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options { max_in_flight: 2, ..Options::default() }).await;
    let (done, answers) = std::sync::mpsc::channel();
    for done in [done.clone(), done.clone(), done] {
        client.submit(write(), move |answer| done.send(answer).unwrap());
    }
    assert_eq!(code(&answers.try_recv().unwrap()), "client_full");
    client.execute(write()).await.committed().unwrap();
}

#[tokio::test]
async fn hashes_pass_only_if_all_were_compared_and_equal() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    let compare = async || client.compare_hashes(Duration::ZERO).await.unwrap();
    assert!(compare().await.passed());

    cluster.set("rep-0-1", Manner::Diverge);
    assert_eq!(compare().await.mismatched(), [PartitionId(0)]);
    assert!(!compare().await.passed_without(1));

    cluster.set("rep-0-1", Manner::Refuse("behind"));
    assert!(!compare().await.passed_without(1), "only the dead are excused");

    cluster.set("rep-0-1", Manner::HangUp);
    assert!(!compare().await.passed() && compare().await.passed_without(1));
    let statuses = client.statuses(Duration::from_secs(10)).await;
    assert_eq!(statuses.iter().filter(|report| report.status.is_err()).count(), 1);

    cluster.set("rep-0-2", Manner::HangUp);
    assert!(!compare().await.passed_without(2), "one replica agrees with nobody");
}
