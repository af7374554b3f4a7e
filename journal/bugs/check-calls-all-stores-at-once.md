# `tidepool check` said that 204 sound stores did not answer

Area: operations. Kind: promise. Outcome: fixed.

Its twelve readers each called every store at once. One thread can't make 2,448 handshakes in the two seconds that each has, so the check gave up on most stores and failed. The readers now connect in turn where there are many stores.

**Test.** None, since it takes some two hundred stores. [The run with 3 TB](../three-terabytes.md) showed it twice.
