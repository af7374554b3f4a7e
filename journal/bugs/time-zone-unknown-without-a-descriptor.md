# A time zone that was first asked for without a free descriptor was unknown

Area: hangs. Kind: wrong. Outcome: fixed.

Listed without a script. Zones were read from their files when first needed, and a failure to open one meant that
there was none. A node now reads all of them as it starts. So it takes a restart to see new rules.

Test: `cluster/shortages.rs::a_moment_without_descriptors_leaves_no_trace`. It failed against `01ec486`.
