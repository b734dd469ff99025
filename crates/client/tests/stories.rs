//! The client against sequencers that go quiet, refuse and die.

mod fake;

use std::{
    collections::BTreeSet,
    sync::OnceLock,
    time::{Duration, Instant},
};

use fake::{Cluster, Manner, TIMEOUT_SHORT, date_of};
use futures::future::join_all;
use lockstep_client::{Answer, Call, Client, Error, Options, Request, Update, api};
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
        let round: Vec<_> = (0..writes).map(|index| client.identify(write(index))).collect();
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
    for refusal in ["hot_key", "clocks_disagree"] {
        cluster.set_all(Manner::Refuse(refusal));
        let answer = client.execute(write()).await;
        assert!(matches!(answer, Answer::Refused(_)) && code(&answer) == refusal, "{answer}");
        assert_eq!(client.execute(write()).await, answer);
    }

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

/// A client that last heard the time 10, and hears no more from statuses.
async fn frozen_client(present_ms: u64) -> (Cluster, Client) {
    let cluster = Cluster::described_as(600, 1, |it| it.log_time_ms = 10).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_time(0, present_ms);
    (cluster, client)
}

async fn until_new_ids_are_dated(client: &Client, date: Option<u64>) {
    let began = Instant::now();
    while date_of(&client.new_id("k")) != date {
        assert!(began.elapsed() < Duration::from_secs(60), "no id has the date {date:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn writes_are_dated_by_answers_and_never_ask_the_time() {
    let (cluster, client) = frozen_client(20).await;
    client.execute(write()).await.committed().unwrap();
    client.execute(write()).await.committed().unwrap();
    assert_eq!((cluster.dates_seen(), cluster.questions_seen()), (vec![Some(10), Some(20)], 0));
}

#[tokio::test]
async fn an_idle_client_follows_the_time_even_back_to_a_rebuilt_clusters() {
    let (cluster, client) = frozen_client(0).await;
    for time in [900_000, 5] {
        cluster.set_time(time, time);
        until_new_ids_are_dated(&client, Some(time)).await;
    }
}

#[tokio::test]
async fn without_a_recent_time_a_write_is_sent_under_an_undated_id() {
    let cluster = Cluster::described_as(2, 1, |it| it.log_time_ms = 10).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::CutOff);
    cluster.set_time(10, 10);
    until_new_ids_are_dated(&client, None).await;
    assert!(matches!(client.execute(write().timeout(TIMEOUT_SHORT)).await, Answer::Unknown(_)));
    assert_eq!(cluster.dates_seen(), [None]);
}

#[tokio::test]
async fn an_expired_id_is_replaced_only_if_its_caller_has_not_seen_it() {
    let (cluster, client) = frozen_client(3_600_000).await;
    let seen = [write().id(client.new_id("alice")), client.identify(write())];
    client.execute(write()).await.committed().unwrap();
    assert_eq!(cluster.dates_seen(), [Some(10), Some(3_600_000)]);

    // `expired` speaks for a copy that was lost, too.
    cluster.set("seq-0-0", Manner::HangUp);
    for request in seen {
        let answer = client.execute(request).await;
        assert!(matches!(answer, Answer::Refused(_)) && code(&answer) == "expired", "{answer}");
    }
    assert_eq!(cluster.dates_seen(), [Some(10), Some(10), Some(10), Some(3_600_000)]);
}

#[tokio::test]
async fn an_id_that_may_have_run_is_never_replaced() {
    let (cluster, client) = frozen_client(3_600_000).await;
    cluster.set_all(Manner::Forget);
    let answer = client.execute(write()).await;
    assert!(matches!(answer, Answer::Unknown(_)) && code(&answer) == "forgotten", "{answer}");
    assert_eq!(cluster.dates_seen(), [Some(10)]);
    assert!(cluster.copies_seen() <= 3, "asking again cannot help");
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

#[test]
fn a_client_that_has_outlived_its_runtime_says_so() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client =
        runtime().block_on(async { Cluster::start(1).await.client(Options::default()).await });
    let answer = runtime().block_on(client.execute(write()));
    assert!(matches!(answer, Answer::Refused(_)) && code(&answer) == "closed", "{answer}");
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
async fn hashes_do_not_pass_under_a_slot_map_that_is_older_than_their_epoch() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_status("rep-0-0", api::NodeStatus { shape_version: 1, ..Default::default() });
    let error = client.compare_hashes(Duration::ZERO).await.unwrap_err();
    assert!(error.to_string().contains("a resize has overtaken"), "{error}");
}

/// Beside a silent node each round takes a whole timeout, in which a resize has always moved another slot.
#[tokio::test]
async fn statuses_do_not_wait_for_slots_to_stop_moving() {
    const MOVES: u32 = 100;
    let cluster = Cluster::start(1).await;
    let client = cluster.client(Options::default()).await;
    cluster.move_slots("rep-0-0", MOVES);
    client.statuses(Duration::from_secs(10)).await;
    let followed = client.latest_cluster().shape_version;
    assert!((1..MOVES).contains(&followed), "it waited for {followed} moves");
}

/// Like those of 0.2.0, these nodes do not name themselves in their responses.
#[tokio::test]
async fn a_node_at_a_dead_siblings_address_is_not_counted_twice() {
    let cluster = Cluster::start(1).await;
    let node = Some(api::Node { name: "rep-0-2".into(), ..Default::default() });
    cluster.set_status("rep-0-1", api::NodeStatus { node, ..Default::default() });
    let client = cluster.client(Options::default()).await;
    assert!(!client.compare_hashes(Duration::ZERO).await.unwrap().passed());
    let statuses = client.statuses(Duration::from_secs(10)).await;
    let failures = Vec::from_iter(statuses.into_iter().filter_map(|it| it.status.err()));
    assert_eq!(failures, ["rep-0-2 answers at its address"]);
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
        Request::roll_back("shop", Some(0), 2),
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

#[tokio::test]
async fn a_client_that_is_told_to_slow_down_holds_back_only_that_procedure_on_that_partition() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client(Options::default()).await;
    cluster.set_all(Manner::SlowDown);
    let call = |procedure, lane| Request::from(Call::new(procedure).write(cluster.key_in(lane)));
    let others = [call("shop.view", 0), call("shop.trade", 1), call("shop.trade", 0).unthrottled()];
    let is_held_back = |it: &Answer| it.reason().unwrap().message == lockstep_client::THROTTLED;
    // On a busy machine, the throttle may end between two rounds.
    for _ in 0..60 {
        let round = vec![call("shop.trade", 0); 200].into_iter().chain(others.clone());
        let answers = join_all(round.map(|it| client.execute(it))).await;
        assert!(
            answers.iter().all(|it| matches!(it, Answer::Refused(_)) && code(it) == "overloaded")
        );
        assert!(!answers[200..].iter().any(is_held_back));
        if let Some(held_back) = answers.iter().find(|it| is_held_back(it)) {
            assert_eq!(held_back.retry_after(), Some(Duration::from_millis(250)));
            cluster.set_all(Manner::Commit);
            tokio::time::sleep(Duration::from_millis(250)).await;
            client.execute(call("shop.trade", 0)).await.committed().unwrap();
            return;
        }
    }
    panic!("every call was sent");
}

#[tokio::test]
async fn a_pipeline_whose_opening_is_delayed_across_a_roll_back_carries_nothing() {
    let cluster = Cluster::start(1).await;
    cluster.delay_openings("seq-0-1", true);
    let client = cluster.client(Options::default()).await;
    cluster.set_mark("7", false);
    client.execute(write()).await.committed().unwrap();

    cluster.set_mark("7", true);
    ["seq-0-0", "seq-0-2"].iter().for_each(|it| cluster.set(it, Manner::Refuse("no_leader")));
    cluster.delay_openings("seq-0-1", false);
    assert!(client.execute(write()).await.committed().is_err());
    assert!(cluster.ids_seen_by("seq-0-1").is_empty());
    assert_eq!(code(&client.execute(write()).await), "history_changed");
}
