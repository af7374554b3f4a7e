# Links between processes

**Problem.** The model measurements put most of a transfer's CPU in socket calls, and links must be
mutually authenticated, and encrypted off loopback, with nothing to manage but one secret file.

All of the following was reasoned before there was a cluster to measure.

**Who writes.** The usual tokio shape is a channel and a writer task per connection. That is a task
hop per batch, and a thread hop with several event loops. Here `Sender::flush` calls `send` itself
on whichever thread has the batch, and a background task only takes over when the socket is full.
On the other side a short read clears the socket's readiness, so no read is made only to hear
`EAGAIN`. tokio's `try_read` doesn't do that, hence the odd-looking `try_io` in `link.rs`. I first
wrote it on `AsyncFd`, whose constructor turned out to be deprecated in favour of an unsafe one.

**Overflow.** Dropping single frames when a queue is full would give every protocol gaps in the
middle of a connection. Closing the link instead gives one rule: a link delivers a prefix. The limit
is 256 MiB, because it must exceed the largest frame (a 128 MiB log entry), or that frame followed
by any other would close every link that tried to carry it.

**Half-open connections.** TCP keepalive counts in seconds and doesn't apply while data is
unacknowledged. Links send a heartbeat when idle, and close after seven of their own 400 ms beats
without input. Beats rather than time, so that a process that was paused doesn't blame its peers.

**Encryption.** Options: a certificate authority made at `init` (files to distribute and renew);
throwaway certificates with the secret bound to the TLS exporter (certificate code only to ignore
the certificates); or a key derived from the secret. I chose the last, as TLS 1.3 raw public keys,
and derive the key from the handshake's transcript too. With one fixed key, a relay could splice the
TLS session of one connection onto the cleartext greeting of another.

**What encryption costs.** Four nodes on loopback, with and without `--encrypt-loopback`, 8,000 to
12,000 transfers a second, two runs each in turn on a machine that other work overloaded. CPU for
a transfer, in µs:

| | nodes | stores |
|---|---|---|
| plain | 161, 153 | 66, 69 |
| encrypted | 222, 176 | 90, 83 |

That is 17 to 37% more, and the spread shows how rough it is. On a quiet machine with 24 nodes at full
load, where a write carries more, [two pairs of runs](first-figures.md#operating-under-load) lost 4
and 11% of the throughput.

**A mistake.** Heartbeats were at first empty frames. An answer of `()` encodes to nothing, so the
first `init` waited for ever for an answer that had been taken for a heartbeat.
