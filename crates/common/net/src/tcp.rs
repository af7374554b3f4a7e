//! The options of Linux's TCP that no library wraps.
#![allow(unsafe_code, reason = "they are system calls")]

use std::os::fd::AsRawFd;

pub use libc::tcp_info as Info;
use libc::{IPPROTO_TCP, c_int, socklen_t};
use tokio::net::TcpStream;

/// Linux has had these since 6.15.
#[derive(Clone, Copy)]
pub enum Timer {
    LongestTimeoutMillis = 44,
    ShortestTimeoutMicros = 45,
}

/// Returns whether the kernel took the value.
pub fn set_timer(stream: &TcpStream, timer: Timer, value: c_int) -> bool {
    let (value, length) = ((&raw const value).cast(), size_of::<c_int>() as socklen_t);
    // SAFETY: the pointer and the length are those of a live integer, which the call only reads.
    unsafe { libc::setsockopt(stream.as_raw_fd(), IPPROTO_TCP, timer as c_int, value, length) == 0 }
}

/// Fields that the kernel is too old for are zero.
pub fn info(stream: &TcpStream) -> Option<Info> {
    let mut length = size_of::<Info>() as socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: Info = std::mem::zeroed();
        let (socket, space) = (stream.as_raw_fd(), (&raw mut info).cast());
        let outcome = libc::getsockopt(socket, IPPROTO_TCP, libc::TCP_INFO, space, &raw mut length);
        (outcome == 0).then_some(info)
    }
}
