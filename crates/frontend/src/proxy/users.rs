//! Which of this machine's users may use the proxy's token.
//!
//! A loopback port is open to every process. The kernel knows who owns the other end of a connection, and tells
//! anyone who asks through `sock_diag(7)`.

use std::{
    io::{self, Read},
    net::{IpAddr, SocketAddr},
};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
const QUESTION_BYTES: u32 = 72;
/// Where the reply has these, counting its netlink header.
const STATE_AT: usize = 17;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;

pub enum Users {
    Any,
    /// Beside root and the proxy's own.
    These(Vec<u32>),
}

impl Users {
    /// `near` and `far` are the two ends of an accepted connection.
    /// `OutOfMemory` means that the question itself found no room.
    pub(super) fn check(&self, near: SocketAddr, far: SocketAddr) -> io::Result<()> {
        let Users::These(allowed) = self else { return Ok(()) };
        let user = owner(far, near).map_err(|error| {
            let shortages = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS];
            if Errno::from_io_error(&error).is_some_and(|it| shortages.contains(&it)) {
                return io::ErrorKind::OutOfMemory.into();
            }
            io::Error::other(format!(
                "the proxy cannot tell which user calls ({error}). If all on this machine may use its token, \
                 start it with `--allow-user any`"
            ))
        })?;
        if [0, rustix::process::geteuid().as_raw()].contains(&user) || allowed.contains(&user) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "user {user} may not use this proxy's token, unless it is started with `--allow-user {user}`"
        )))
    }
}

/// The user of the socket that has the address `own`, and is connected to `peer`.
fn owner(own: SocketAddr, peer: SocketAddr) -> io::Result<u32> {
    let family = i32::from(Domain::for_address(own));
    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    // A `nlmsghdr`, and an `inet_diag_req_v2` for any state and interface, with no cookie.
    let question = [
        &QUESTION_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        &[family as u8, IPPROTO_TCP, 0, 0],
        &[0xff; 4],
        &own.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &octets(own),
        &octets(peer),
        &[0; 4],
        &[0xff; 8],
    ];
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    // The kernel has replied by the time that the question is sent.
    kernel.set_nonblocking(true)?;
    kernel.send(&question.concat())?;
    let mut reply = [0; 512];
    let length = kernel.read(&mut reply)?;
    let number = |at: usize| u32::from_ne_bytes(reply[at..at + 4].try_into().expect("four bytes"));
    // A socket that its process has closed has no inode, and is said to be root's. If it is gone, a listener may match.
    let is_found = length > INODE_AT
        && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()
        && reply[STATE_AT] != TCP_LISTEN
        && number(INODE_AT) != 0;
    is_found.then(|| number(USER_AT)).ok_or_else(|| io::Error::other("its socket was not found"))
}

#[test]
fn a_caller_is_known_only_while_it_holds_its_socket() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let near = listener.local_addr().unwrap();
    let caller = std::net::TcpStream::connect(near).unwrap();
    let (_accepted, far) = listener.accept().unwrap();
    assert_eq!(owner(far, near).unwrap(), rustix::process::geteuid().as_raw());
    drop(caller);
    assert!(owner(far, near).is_err());
    assert!(owner(near, "127.0.0.1:1".parse().unwrap()).is_err());
}
