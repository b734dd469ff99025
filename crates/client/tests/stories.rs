//! The client against sequencers that go quiet, refuse and die.

mod fake;

use std::{
    collections::BTreeSet,
    sync::OnceLock,
    time::{Duration, Instant},
};

use fake::{Cluster, Manner, TIMEOUT_SHORT};
use futures::future::join_all;
use lockstep_client::{Answer, Call, Client, Error, Options, Read, Request, Update};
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
    let write = || Update::new().add(cluster.key_in(0), 1);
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

/// Sends rounds of writes for both lanes, until a whole round reaches these sequencers and no others.
/// A round can fail honestly: a client hedges around a sequencer that a busy machine has stalled.
async fn until_routed_to(cluster: &Cluster, client: &Client, leaders: [&str; 2], writes: usize) {
    let keys = [cluster.key_in(0), cluster.key_in(1)];
    loop {
        let (before, seen) = (cluster.copies_seen(), leaders.map(|it| cluster.ids_seen_by(it)));
        assert!(before < 200_000, "requests do not go to {leaders:?}");
        let write = |index: usize| Request::from(Update::new().add(&keys[index % 2], 1));
        let round: Vec<_> = (0..writes).map(|index| write(index).identified()).collect();
        for answer in join_all(round.iter().map(|write| client.execute(write.clone()))).await {
            answer.committed().unwrap();
        }
        let got_its_own = |lane: usize| {
            let ids = cluster.ids_seen_by(leaders[lane]).split_off(seen[lane].len());
            let own = round.iter().skip(lane).step_by(2).map(|write| write.get_id().unwrap());
            ids.iter().map(|id| &id[..]).collect::<BTreeSet<_>>() == own.collect()
        };
        if cluster.copies_seen() == before + writes && got_its_own(0) && got_its_own(1) {
            return;
        }
    }
}

#[tokio::test]
async fn each_request_goes_to_the_leader_of_its_home_lane() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    until_routed_to(&cluster, &client, ["seq-0-0", "seq-1-1"], 2000).await;
}

#[tokio::test]
async fn a_handover_is_followed_from_answers_alone() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    until_routed_to(&cluster, &client, ["seq-0-0", "seq-1-1"], 100).await;
    cluster.hand_over("seq-0-0", 2);
    until_routed_to(&cluster, &client, ["seq-0-2", "seq-1-1"], 100).await;
}

#[tokio::test]
async fn another_lane_takes_what_the_home_lane_cannot() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    for name in ["seq-0-0", "seq-0-1", "seq-0-2"] {
        cluster.set(name, Manner::Refuse("no_leader"));
    }
    client.execute(Update::new().add(cluster.key_in(0), 1)).await.committed().unwrap();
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
async fn overload_is_reported_with_the_clusters_advice() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::Refuse("overloaded"));
    let answer = client.execute(write()).await;
    assert_eq!(answer.retry_after(), Some(Duration::from_millis(250)));
    let message = answer.committed().unwrap_err().to_string();
    assert!(message.ends_with("(retry in 250 ms)"), "{message}");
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
async fn a_client_that_does_not_know_the_time_waits_for_it() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client_at(900_000).await;
    client.execute(write()).await.committed().unwrap();
    assert!(!cluster.dates_seen().contains(&0));
}

/// An hour passes that no clock shows, while a question and all statuses are on their way.
#[tokio::test]
async fn a_write_is_dated_by_no_time_that_was_asked_for_before_it_began() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client_at(10).await;
    client.submit(write().first_sent_ms(0), drop);
    while cluster.questions_seen() + cluster.copies_seen() == 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    cluster.leap_to(3_600_000);
    client.execute(write()).await.committed().unwrap();
    // The earlier write's date is at most the ttl.
    assert!(cluster.dates_seen().contains(&3_600_000), "{:?}", cluster.dates_seen());
}

#[tokio::test]
async fn writes_share_a_question_for_the_time_which_passes_over_silent_sequencers() {
    let cluster = Cluster::start(1).await;
    cluster.withhold_time("seq-0-0");
    cluster.withhold_time("seq-0-1");
    let client = cluster.client(Options::default()).await;
    for answer in join_all((0..1000).map(|_| client.execute(write()))).await {
        answer.committed().unwrap();
    }
    assert!((1..100).contains(&cluster.questions_seen()), "{}", cluster.questions_seen());
}

#[tokio::test]
async fn a_client_that_hears_no_time_sends_nothing_and_says_so() {
    let cluster = Cluster::described_as(600, 1, |it| it.log_time_ms = 10).await;
    cluster.set_all(Manner::CutOff);
    let client = cluster.client_at(20).await;
    let answer = client.execute(write().timeout(TIMEOUT_SHORT)).await;
    assert!(matches!(answer, Answer::Refused(_)), "{answer}");
    assert_eq!(cluster.copies_seen(), 0);
}

#[tokio::test]
async fn a_repeat_is_dated_within_the_ttl_of_a_call_that_ended_unknown() {
    let cluster = Cluster::start(1).await;
    let (client, order) = (cluster.client_at(5).await, || write().id("order"));
    cluster.set_all(Manner::Silent);
    while client.first_sent_ms("order").is_none() {
        let _ = client.execute(order().timeout(TIMEOUT_SHORT)).await;
    }
    cluster.set_all(Manner::Commit);
    let other = cluster.client_at(900_000).await;
    client.fork(Options::default()).execute(order()).await.committed().unwrap();
    other.execute(order().first_sent_ms(5)).await.committed().unwrap();
    let dates = cluster.dates_seen();
    assert!(dates.iter().all(|date| [5, 600_005].contains(date)), "{dates:?}");
    assert_eq!(client.first_sent_ms("order"), None);
}

#[tokio::test]
async fn the_time_of_a_rebuilt_cluster_replaces_the_old_one() {
    let cluster = Cluster::described_as(600, 1, |it| it.log_time_ms = 900_000).await;
    let (client, began) = (cluster.client_at(5).await, std::time::Instant::now());
    while !cluster.dates_seen().contains(&5) {
        assert!(began.elapsed() < Duration::from_secs(30), "it keeps the old cluster's time");
        client.execute(write()).await.committed().unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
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
async fn all_that_waits_on_one_silent_leader_is_rescued_once_another_answers() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    cluster.set("seq-0-0", Manner::Silent);
    let write = || Update::new().add(cluster.key_in(0), 1);
    for answer in join_all((0..1000).map(|_| client.execute(write()))).await {
        answer.committed().unwrap();
    }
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

#[tokio::test]
async fn a_change_whose_listing_has_no_outcome_is_refused() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options { timeout: TIMEOUT_SHORT, ..Options::default() }).await;
    for manner in [Manner::Save, Manner::Silent] {
        cluster.set_all(manner);
        let changes = tokio::join!(
            client.deploy("shop", "code"),
            client.roll_back("shop", None),
            client.disable("shop.trade"),
        );
        for result in <[_; 3]>::from(changes) {
            let Err(Error::NotCommitted(answer)) = result else { panic!("{result:?}") };
            assert!(matches!(*answer, Answer::Refused(_)), "{answer}");
        }
    }
}

#[tokio::test]
async fn a_change_that_names_no_version_is_never_sent() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    for change in [
        Request::deploy("shop", "code".into(), 0),
        Request::roll_back("shop", None, 0),
        Request::set_disabled("shop.trade", true, 0),
    ] {
        assert_eq!(code(&client.execute(change).await), "invalid");
    }
}

#[tokio::test]
async fn a_node_whose_address_cannot_be_read_is_only_one_dead_node() {
    let cluster = Cluster::described_as(600, 1, |it| it.nodes[5].address = "::1:7400".into()).await;
    let client = cluster.client(Options::default()).await;
    let statuses = client.statuses(Duration::from_secs(10)).await;
    assert_eq!(statuses.iter().filter(|report| report.status.is_err()).count(), 1);
}

/// Hundreds of handshakes at once would all miss their timeouts. A slow machine cannot fail this
/// test, which only asks that the client waits.
#[tokio::test]
async fn a_large_cluster_is_first_asked_a_few_nodes_at_a_time() {
    static SILENT: OnceLock<String> = OnceLock::new();
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    SILENT.set(silent.local_addr().unwrap().to_string()).unwrap();
    let cluster = Cluster::described_as(600, 12, |cluster| {
        let replicas = cluster.nodes.iter_mut().filter(|node| node.name.starts_with("rep"));
        replicas.for_each(|node| node.address = SILENT.get().unwrap().clone());
    })
    .await;
    let started = Instant::now();
    let client = Client::connect(cluster.endpoint()).await.unwrap();
    tokio::spawn(async move { client.statuses(Duration::from_secs(3600)).await });

    let mut connections = Vec::new();
    while connections.len() < 36 {
        connections.push(silent.accept().await.unwrap());
    }
    assert!(started.elapsed() >= Duration::from_millis(400), "all were asked at once");
}
