//! Runs the real program, in a temporary folder and on ports that nobody else is using.

use std::{
    io::{BufRead, BufReader, Write, read_to_string},
    net::{TcpStream, UdpSocket},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use lockstep_node::{NodeOptions, Protection, check_node};
use lockstep_platform::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::ports;

/// Only there so that a broken test ends.
const TIMEOUT: Duration = Duration::from_secs(120);
const PORTS: u16 = 32;

pub struct Site {
    root: TempDir,
    pub port: u16,
    _claim: UdpSocket,
    pub program: PathBuf,
    /// Given to every command.
    pub env: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub out: String,
    pub err: String,
}

/// A process that is killed if the test leaves it running.
pub struct Running(pub Child);

impl Site {
    pub fn new() -> Site {
        let (port, _claim) = ports::claim();
        let program = env!("CARGO_BIN_EXE_lockstep").into();
        Site { root: tempfile::tempdir().unwrap(), port, _claim, program, env: Vec::new() }
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.root.path().join(relative)
    }

    /// `line` is split at spaces, and `PORT` in it stands for this site's port.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(line.replace("PORT", &self.port.to_string()).split(' '));
        // No test may reach a real bucket.
        let inherited = std::env::vars_os().map(|(name, _)| name);
        for name in inherited.filter(|name| name.as_encoded_bytes().starts_with(b"AWS_")) {
            command.env_remove(name);
        }
        command
            .current_dir(&self.root)
            .env_remove("LOCKSTEP_CA")
            .envs(self.env.clone())
            .env("LOCKSTEP_ENDPOINT", format!("127.0.0.1:{}", self.port));
        command
    }

    /// Runs a command to its end, which must come with exit code `code`.
    #[track_caller]
    pub fn expect(&self, code: i32, line: &str) -> Ran {
        let output = self.command(line).output().unwrap();
        let [out, err] =
            [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        let ran = Ran { code: output.status.code().unwrap_or(-1), out, err };
        assert_eq!(ran.code, code, "lockstep {line}: {ran:#?}");
        ran
    }

    #[track_caller]
    pub fn expect_error(&self, line: &str, complaint: &str) {
        let error = self.expect(1, line).err;
        assert!(error.contains(complaint), "lockstep {line}: {error}");
    }

    #[track_caller]
    pub fn json(&self, code: i32, line: &str) -> Value {
        serde_json::from_str(&self.expect(code, &format!("{line} --json")).out).unwrap()
    }

    pub fn spawn(&self, line: &str) -> Running {
        Running(self.command(line).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Starts a command whose complaints the test will read.
    pub fn watch(&self, mut command: Command) -> Running {
        Running(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    #[track_caller]
    pub fn await_serving(&self, name: &str) {
        eventually(|| self.node(name)["serving"] == true);
    }

    /// Runs `up` until it is ready.
    pub fn up(&self, line: &str) -> Running {
        let mut up = self.spawn(line);
        let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines();
        let (sender, first_line) = mpsc::sync_channel(1);
        thread::spawn(move || sender.send(lines.next()));
        let line = first_line.recv_timeout(TIMEOUT).expect("`up` is not ready");
        assert!(line.expect("`up` has failed").unwrap().starts_with("ready"));
        up
    }

    /// What `status` says of one node.
    pub fn node(&self, name: &str) -> Value {
        let status = self.json(0, "status");
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|node| node["name"] == name)
            .unwrap()
            .clone()
    }

    /// Of a node that is running. `status` waits only briefly for each node, which on a busy machine
    /// may miss one.
    #[track_caller]
    pub fn pid(&self, name: &str) -> Pid {
        let mut pid = None;
        eventually(|| {
            pid = self.node(name)["pid"].as_i64();
            pid.is_some()
        });
        Pid::from_raw(pid.unwrap() as i32).unwrap()
    }

    #[track_caller]
    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(self.pid(name), signal).unwrap();
    }

    /// Whether a node of the cluster in `shop` has let go of its ports and its folder.
    pub fn has_ended(&self, name: &str) -> bool {
        let cluster = ClusterFile::load(&self.path("shop/cluster.toml")).unwrap();
        let (folder, name) = (self.path("shop").join(name), name.parse().unwrap());
        let protection = Protection::Loopback;
        let is_free = check_node(&cluster, &NodeOptions::new(name, folder, protection)).is_ok();
        if is_free {
            // That check listens, and a process that another test is starting may hold a copy of its sockets.
            let node = cluster.node(name).unwrap();
            eventually(|| [&node.api, &node.peer].iter().all(|it| TcpStream::connect(it).is_err()));
        }
        is_free
    }

    /// One that a small cluster leaves free.
    pub fn last_port(&self) -> u16 {
        self.port + PORTS - 1
    }

    pub fn ports_are_free(&self) -> bool {
        (self.port..self.port + PORTS).all(ports::can_listen)
    }
}

impl Running {
    /// Waits for a watched process to end, and gives its exit code and standard error.
    #[track_caller]
    pub fn end(mut self) -> (Option<i32>, String) {
        eventually(|| self.0.try_wait().unwrap().is_some());
        (self.0.wait().unwrap().code(), read_to_string(self.0.stderr.take().unwrap()).unwrap())
    }

    /// Whether it ended cleanly.
    pub fn stop(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Sends a node an HTTP request, whose [`answer`] can be read later.
pub fn send(node: &Value, line: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node["address"].as_str().unwrap()).unwrap();
    write!(stream, "{line} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    stream
}

pub fn answer(stream: TcpStream) -> Value {
    let reply = read_to_string(stream).unwrap();
    serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
}
