# A copy on which an upgrade was rehearsed took the running original's place

Area: backups. Kind: promise. Outcome: fixed.

An independent test of backups found it, with the case `upgrade_is_rehearsed_on_a_copy` of its `moved_clone_takes_the_place.py`. The original's backup was then refused, and a restore gave the copy's rows.

**Cause.** The backup looks for stores at the copy's former addresses. Those of the last release can't talk to it, and so passed for absent.

**Fix.** A store of another release counts as the original's, as one with another secret does.

**Cost.** A cluster that has moved is refused its place while another cluster of another release runs at most of its former addresses.

**Test.** `moved_stores::a_store_of_another_release_may_be_a_twin`.
