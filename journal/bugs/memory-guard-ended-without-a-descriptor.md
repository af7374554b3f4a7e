# One moment without a free descriptor ended the memory guard

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/descriptor_shortage_ends_memory_guard.py`. The guard opened `/proc/self/statm` each time, and its loop
ended at the first failure. The file now stays open. Strangers on the ports for links and HTTP get at most a sixteenth
of the descriptors each.

Test: `cluster/shortages.rs::a_moment_without_descriptors_leaves_no_trace`. It failed against `01ec486`.
