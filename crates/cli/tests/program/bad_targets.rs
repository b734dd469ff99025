//! No variable, and no answer from a backup's target, ends a replica. No passing error ends a restore.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::TcpStream,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    thread,
    time::Duration,
};

use lockstep_client::api;
use rustix::process::Signal;

use crate::{
    exports::connect,
    harness::{Site, eventually},
};

const FOUND: &str = "ETag: \"1\"\r\nLast-Modified: Sat, 09 Jan 2027 08:00:00 GMT";

/// A site whose S3 server gives every request this answer.
fn site_with(answer: fn(&TcpStream) -> io::Result<()>) -> Site {
    let mut site = Site::new();
    let listener = lockstep_platform::address::listen_anywhere();
    site.env = vec![
        ("AWS_ENDPOINT_URL_S3", format!("http://{}", listener.local_addr().unwrap())),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", "test".into()),
        ("NO_PROXY", "127.0.0.1".into()),
    ];
    // The thread outlives its test, and must not spin.
    listener.set_nonblocking(false).unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            _ = answer(&stream);
        }
    });
    site
}

async fn assert_only_the_backup_fails(site: Site, complaint: &str) {
    let up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let backup = Some(api::BackupPlan { target: "s3://backups".into(), ..Default::default() });
    let change = api::ConfigChange { backup, ..Default::default() };
    connect(&site).await.change_config(change).await.unwrap();
    let goes_on = || {
        for name in ["rep-0-0", "rep-0-1", "rep-0-2"] {
            eventually(|| site.node(name)["notes"].to_string().contains(complaint));
            site.await_serving(name);
        }
        site.expect(0, "put coins 1");
    };
    goes_on();
    assert!(up.stop(Signal::INT));
    let _up = site.up("up --dir shop");
    goes_on();
}

#[tokio::test]
async fn a_credential_with_a_line_break_is_named() {
    let mut site = site_with(|_| Ok(()));
    site.env.push(("AWS_SESSION_TOKEN", "token\r\n".into()));
    assert_only_the_backup_fails(site, "AWS_SESSION_TOKEN has a line break").await;
}

#[tokio::test]
async fn a_panic_over_a_roles_credentials_is_reported() {
    let mut site = site_with(|mut stream| {
        let role = r#"{"AccessKeyId": "a\n", "SecretAccessKey": "b", "Token": "c\n", "Expiration": "2999-01-01T00:00:00Z"}"#;
        write!(stream, "HTTP/1.0 200 OK\r\n\r\n{role}")
    });
    std::fs::write(site.path("role"), "token").unwrap();
    site.env[1] = ("AWS_CONTAINER_CREDENTIALS_FULL_URI", site.env[0].1.clone());
    site.env[2] =
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", site.path("role").display().to_string());
    assert_only_the_backup_fails(site, "the S3 library cannot cope").await;
}

#[tokio::test]
async fn an_announced_length_is_not_allocated() {
    fn begin(mut stream: &TcpStream, status: &str) -> io::Result<()> {
        write!(stream, "HTTP/1.1 {status}\r\n{FOUND}\r\nContent-Length: {}\r\n\r\n<", 1u64 << 60)?;
        thread::sleep(Duration::from_millis(20));
        write!(stream, ">")
    }
    assert_only_the_backup_fails(site_with(|it| begin(it, "200 OK")), "its backup fails").await;
    assert_only_the_backup_fails(site_with(|it| begin(it, "400 No")), "its backup fails").await;
}

#[test]
fn an_endless_answer_is_cut_off() {
    let site = site_with(|mut stream| {
        write!(stream, "HTTP/1.0 400 No\r\n\r\n")?;
        (0..5000).try_for_each(|_| stream.write_all(&[b' '; 1 << 16]))
    });
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    site.expect_error("backup --to s3://backups", "the answer has over");
}

#[test]
fn a_restore_waits_out_errors_but_not_a_refusal() {
    static ASKED: AtomicU32 = AtomicU32::new(0);
    let site = site_with(|mut stream| {
        let status = if ASKED.fetch_add(1, SeqCst) < 8 { "503 Busy" } else { "400 Never" };
        write!(stream, "HTTP/1.0 {status}\r\n\r\n")
    });
    let ran = site.expect(1, "restore --from s3://backups --dir again");
    assert!(ran.err.contains("waiting for the target") && ran.err.contains("code: 400"), "{ran:?}");
    assert_eq!(ASKED.load(SeqCst), 9);
}
