# Does a one-way cut between stores act as a full one?

Area: stores. Kind: promise. Outcome: no bug.

Suspected from the code. Since [a voter takes calls only from the process that answers at a store's address](second-process-as-a-store.md), a store
that can't call another might also refuse that one's calls.

It does so only if either has restarted during the cut, since a process that has once answered is remembered. And a store that restarts during such a cut never served
in any case: its logs and pages are answered only over links that the peer makes.

It was tried with relays, on `01ec486` and on this release: the leader's calls to a follower were cut, or the reverse, and then the callee was restarted, or the third
store killed. Both gave the same. Commits went on in all four cases, the restarted store waited and said for whom, and it served once the cut had healed. This release
also names the cut in its status, and promises no spare meanwhile. So no promise is broken.
