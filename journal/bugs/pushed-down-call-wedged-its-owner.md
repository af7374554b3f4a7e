# A costly filter wedged the owner of its page, which neither rejoined nor exited

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/pushed_down_call_wedges_every_node.py`. An owner can't stop a call, and the reader sent it every
function but those on a list, which lacked JSON paths. Now only listed operations on listed types are sent, and at
most 1,024 of them. Filters with other functions run at the reader, which is slower for long scans.

A node whose shard stays stuck for 20 s after it has given up its lease now exits. That time is counted in the
supervisor's own ticks, so a paused process does not. No statement is known to get there any more, so only the
counting has a test (`supervision.rs`).

Test: `cluster/greedy_clients.rs::a_costly_filter_runs_where_it_can_be_stopped`. It failed against `01ec486`.
