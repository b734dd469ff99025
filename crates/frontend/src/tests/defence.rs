//! Web pages, slow clients and revoked callers, against the API alone.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};

use crate::{
    frontend::Route,
    net::connection::{Limits, Retirement},
    services::pipeline::Pipeline,
    tests::frontend,
    *,
};
use lockstep_platform::{address, reactor::Reactor, security::Rights};

const MOMENT: Duration = Duration::from_millis(100);
const FOR_EVER: Duration = Duration::from_secs(3600);
const LAX: Limits = Limits {
    strangers: 100,
    stranger_time: FOR_EVER,
    header_time: FOR_EVER,
    body_time: FOR_EVER,
    retirement: Retirement::USUAL,
};
const ADMITTED: &str = "GET /v1/cluster HTTP/1.1\r\n\r\n";
const LAST: &str = "GET /v1/cluster HTTP/1.1\r\nConnection: close\r\n\r\n";

/// Sends text on a new connection to one node.
fn node(limits: Limits) -> impl Fn(&str) -> TcpStream {
    let (reactor, listener) = (Reactor::new().unwrap(), address::listen_anywhere());
    let address = listener.local_addr().unwrap();
    let server =
        Server::start_with(listener, Instant::now(), frontend("seq-0-0", &reactor), limits)
            .unwrap();
    move |text| {
        let _alive = (&server, &reactor);
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    }
}

/// All that the node says before it hangs up.
fn last_words(mut stream: TcpStream) -> String {
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut words = Vec::new();
    stream.read_to_end(&mut words).expect("the node hangs up");
    String::from_utf8_lossy(&words).into()
}

#[test]
fn a_page_from_elsewhere_is_turned_away_and_the_nodes_own_page_is_not() {
    let send = node(LAX);
    for (headers, admitted) in [
        ("Host: 127.0.0.1:7400", true),
        ("Host: [::1]:7400", true),
        (
            "Host: localhost:7400\r\nOrigin: http://localhost:7400\r\nSec-Fetch-Site: same-origin",
            true,
        ),
        ("Host: localhost:7400\r\nOrigin: https://evil.example", false),
        ("Host: localhost:7400\r\nOrigin: http://localhost:3000", false),
        ("Host: localhost:7400\r\nOrigin: null", false),
        // An image or a script has no origin.
        ("Host: localhost:7400\r\nSec-Fetch-Site: cross-site", false),
        // Rebinding: the page's own name now stands for this machine.
        ("Host: evil.example:7400\r\nOrigin: http://evil.example:7400", false),
        ("Host: localhost.evil.example", false),
        ("Host: lockstep:7400", true),
        ("Host: lockstep.games.svc", true),
        ("Host: lockstep.games.svc.cluster.local.:7400", true),
        ("Host: lockstep.svc.evil.example", false),
    ] {
        let head = "POST /v1/update HTTP/1.1\r\nConnection: close";
        let reply = last_words(send(&format!("{head}\r\n{headers}\r\n\r\n")));
        let expected = if admitted { "cannot read the JSON body" } else { "foreign_origin" };
        assert!(reply.contains(expected), "{headers}: {reply}");
    }
}

#[test]
fn whoever_dawdles_over_its_greeting_its_headers_or_its_body_is_dropped() {
    let send = node(Limits { stranger_time: MOMENT, ..LAX });
    for start in ["", "GET /v1/cluster HTTP/1.1\r\nHost"] {
        assert_eq!(last_words(send(start)), "");
    }
    let settings = last_words(send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"));
    assert!(!settings.starts_with("HTTP/1"), "it was taken for HTTP/2");
    let send = node(Limits { header_time: MOMENT, ..LAX });
    last_words(send(&format!("{ADMITTED}GET /v1/clu")));

    let send = node(Limits { body_time: MOMENT, ..LAX });
    let reply = last_words(send("PUT /v1/keys/k HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf"));
    assert!(reply.contains("the body did not arrive"), "{reply}");
}

#[test]
fn a_crowd_of_silent_strangers_pushes_out_only_its_own() {
    let send = node(Limits { strangers: 4, ..LAX });
    let mut regular = send(ADMITTED);
    regular.read_exact(&mut [0]).unwrap();
    let mut crowd: Vec<_> = (0..20).map(|_| send("")).collect();
    crowd.drain(..16).for_each(|early| assert_eq!(last_words(early), ""));

    assert!(last_words(send(LAST)).starts_with("HTTP/1.1 200"));
    regular.write_all(LAST.as_bytes()).unwrap();
    assert!(last_words(regular).contains("HTTP/1.1 200"));
}

#[tokio::test]
async fn revocation_wakes_and_ends_a_pipeline_on_which_nothing_is_happening() {
    let frontend = Arc::new(frontend("seq-0-0", &Reactor::new().unwrap()));
    let client = Client::anyone(&frontend);
    let pipeline = Pipeline::new(frontend.clone(), client, stream::pending());
    let listening = tokio::spawn(pipeline.collect::<Vec<_>>());
    tokio::task::yield_now().await;
    assert!(!listening.is_finished());

    frontend.anyone.revoke();
    let heard = tokio::time::timeout(Duration::from_secs(60), listening).await.unwrap().unwrap();
    assert!(matches!(&heard[..], [Err(end)] if end.code() == tonic::Code::Unauthenticated));
}

#[tokio::test]
async fn status_names_no_key_to_a_token_that_may_not_read() {
    let frontend = frontend("seq-0-0", &Reactor::new().unwrap());
    for may_read in [true, false] {
        let rights = Rights::new("application", vec!["shop.buy".into()], may_read).unwrap();
        let grant = Grant::new("checkout", rights, frontend.anyone.tenant).into();
        let client = Client { grant, ..Client::anyone(&frontend) };
        let core = async {
            let reply = loop {
                match frontend.commands.take().pop() {
                    Some(Command::Report(reply)) => break reply,
                    _ => tokio::task::yield_now().await,
                }
            };
            let notes = vec!["`{bob}/`crown`/a` is stuck".into()];
            let busiest_keys = vec![("{bob}/crown".into(), 9)];
            _ = reply.send(Report { notes, busiest_keys, ..Report::default() });
        };
        let (status, ()) = tokio::join!(frontend.status(&client, false), core);
        let text = codec::json::status(&status).to_string();
        assert_eq!(text.matches("crown").count(), if may_read { 2 } else { 0 }, "{text}");
    }
}

#[tokio::test]
async fn what_a_token_that_may_not_read_declares_is_only_a_guess() {
    let frontend = frontend("seq-0-0", &Reactor::new().unwrap());
    let call = r#"{"procedure": "shop.buy", "read_prefixes": ["{bob}/i/"]}"#;
    let request = serde_json::from_str::<codec::json::Call>(call).unwrap().into();
    for may_read in [true, false] {
        let rights = Rights::new("application", vec!["shop.buy".into()], may_read).unwrap();
        let grant = Grant::new("checkout", rights, frontend.anyone.tenant).into();
        let client = Client { grant, ..Client::anyone(&frontend) };
        let Route::Submit(submission) = frontend.route(&request, &client) else { panic!() };
        assert_eq!(submission.has_guesses(), !may_read);
    }
}
