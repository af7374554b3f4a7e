# A store that ran out of descriptors exited

Area: hangs. Kind: stop. Outcome: fixed.

Listed without a script. A failure to open a segment was taken for a failed disk. The store now waits for a
descriptor, for up to a minute, as it would for a slow disk. Strangers, who could cause the shortage, get at most a
sixteenth of the descriptors on each port.

Test: `cluster/shortages.rs::a_store_outlasts_a_moment_without_descriptors`. It failed against `01ec486`.
