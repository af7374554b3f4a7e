# Two secrets at once, and files that are read again

**Problem.** A new secret needed a full stop, and a new certificate a restart of each node. SIGHUP killed any process.

## Where the second secret goes

| Option | Verdict |
|---|---|
| A second line in the file | Refused. `openssl rand -base64 96` writes two lines, which are one secret today. |
| A second flag | Refused. Adding it takes the restart that was to be avoided. |
| `FILE.new` | Chosen. Each step is one `cp` or one `mv`, and it is one more key of a mounted secret. |

## How two processes agree

Sending two proofs would change the handshake, which stores share with the last release. If callers used only one secret,
a rotation would have three steps: accept the new, use the new, drop the old. Instead a caller that is refused calls again with its other secret.
That leaves two steps and the same bytes. It costs a second connection for some links during the last step, and a line in the callee's log.

## Links that the old secret opened

The first design left them open. Then a leaked secret would stay good for as long as its holder kept a link, and the test proved little, since no link was made anew.
Now each link ends between 0 and 10 s after its secret is dropped. The delay is drawn for each link, so that a node does not lose all its leases' links at once.

A reload that keeps none of the earlier secrets is accepted. Refusing it would guard against a wrong file, but would strand a process that missed the first step.
A node's watcher misses both, since a supervisor signals only the node. It reads the files when the node has died.

## What else used the secret

- The console's tokens. Either secret's are accepted.
- `scripts/try-units` gave stores the secret's file as their `--key-file`, and so may operators. After a rotation no store would have started, and the key would have been gone. Such a process now refuses the first step.
- Several parts of a process each read the file, the console for every request. They now share one reading, or a bad file would have broken them without any signal.

## Certificates

SCRAM's channel binding is a hash of the certificate. So a login keeps the files as they were when it connected.
The node's certificate and the clients' authorities are taken separately: a broken list must not hold up a certificate that is about to expire.

Tests: cluster `rotation`, pgwire `certificates`. Under six clients that never retry, no payment failed.
