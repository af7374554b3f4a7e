# A read, a conflict or a WITH ended the sharing of a hot row

Area: stalls. Kind: promise. Outcome: fixed.

`benchmarks/neighbours` found it. A transfer had 1 to 30% of its twin's rate if it read a tariff after its increment, was one WITH, named its rows in a list, or now and then met a repeated key or a refusal after its id.

**Cause.** Each of those made locks of its increments. It then had the hot row to itself for several round trips.

**Fix.** The commit validates such reads. The UPDATEs of a WITH and the rows of a list are increments. A second run assumes the conflict. [The design](../neighbours.md) has the figures.

**Test.** The cluster tests of `neighbours.rs`, and `racing/increments-in-a-with.txt`. Two cases of `together/locking-first.txt` moved there, since only a real node sends a waiter back. Their old places have them without increments.

**Cost.** A commit that has read early takes its timestamp after its claims, and then validates: one or two round trips more than the tuned transfer's. A conflict of DO NOTHING costs a second run, unless a third of the runs meet one.
