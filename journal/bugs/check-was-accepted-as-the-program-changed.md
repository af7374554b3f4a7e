# A balancer's check got no answer if it came just as a node changed programs

Area: operations. Kind: promise. Outcome: fixed.

`a_patient_balancer_hears_nothing_of_a_rollout` failed once, on a busy machine.

**Cause (read).** The thread for HTTP accepted callers until the moment of `exec`, which closed their connections.

**Fix.** It stops accepting first, and answers those that it has. A silent caller holds the next program up for half a second at most.
