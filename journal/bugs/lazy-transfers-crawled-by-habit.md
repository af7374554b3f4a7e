# Lazy transfers crawled after a restart or a few duplicates

Area: stalls. Kind: promise. Outcome: fixed.

A tester found both. 2,400 clients that came back to restarted nodes had a hundredth of their rate for 10 s. Some twenty repeated keys left a twentieth of it for minutes.

**Cause.** A draw reserved its rows, so two drawers of which one went on could only deadlock or fail. A habit of the first statement therefore let a draw share only after good runs, and counted its penalties in transactions, at the collapsed rate.

**Fix.** A draw reserves nothing, and drawers take their turns in rank. So all share from the start, and the habit is gone ([the decision](../turns-in-rank.md)).

**Test.** `lazy/draws.txt`, in `isolation::lazy_increments_wait_as_the_manual_says_and_change_no_other_script`.

**Cost.** One message more to each booked row's owner and to the coordinator. A transaction that seldom draws from one sequence in two statements now gets 40001, where the habit made all slow.
