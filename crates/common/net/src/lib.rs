//! Links between the processes of a cluster.
//!
//! A [`Link`] is one TCP connection whose two ends have proved that they know the cluster's
//! [`Secret`]. It is encrypted unless it stays on loopback. Each end receives a prefix of the
//! frames that the other sent: whole, in order and once. Whatever goes wrong (an error, a silent
//! cut, a peer that falls too far behind) ends the link, and a [`Dialer`] makes the next one.
//!
//! Socket calls are the system's main cost, so they are all in the caller's hands:
//! [`Sender::queue`] makes none, [`Sender::flush`] makes one on the calling thread, and
//! [`Receiver::receive`] makes one, and only once the kernel has said that there is input.

mod addresses;
pub mod authorities;
mod clock;
pub mod congestion;
mod connect;
mod encryption;
mod error;
mod handshake;
mod key;
mod keyring;
mod link;
mod listen;
mod loss;
mod names;
mod secret;
pub mod tcp;

pub use addresses::Addresses;
pub use clock::now;
pub use connect::{Dialer, Listener, connect, room_for_strangers};
pub use error::NetError;
pub use handshake::{Greeting, Party, Service};
pub use key::{Key, SecretError, read_private_file};
pub use keyring::{has_reload_of_secrets_failed, is_same_file, reload_secrets};
pub use link::{Link, MAX_FRAME_BYTES, Receiver, Sender, shard_of};
pub use listen::listen;
pub use names::resolve;
pub use secret::Secret;
