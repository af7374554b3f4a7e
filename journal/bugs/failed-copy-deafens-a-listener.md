# A failed COPY left a listener deaf

Area: clients. Kind: promise. Outcome: fixed.

Found by the test of clients and pools: `failed_copy_deafens_a_listener.py`. An idle connection got no notifications, lost them at its UNLISTEN, and a drain took it for busy.

**Cause.** Any message counted as the start of a request, also the CopyDone that a driver sends after the error, and a Flush behind a Sync. No ReadyForQuery follows those.

**Fix.** Between requests they are skipped (`Connection::step`). It costs nothing.

**Test.** `protocol/drains.rs`.
