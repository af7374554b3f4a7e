# A long pipeline began after its client had given up in the queue

Area: clients. Kind: promise. Outcome: fixed.

A tester's payments of over 2 KB committed after their clients had hung up or cancelled them, on an overloaded node.

**Cause.** A queued connection read only as far as its buffer had room, and so never saw the end of the stream. And the arrival of the rest of a request cleared the cancellation.

**Fix.** The buffer grows while it waits, up to 8 MiB, and while half of the memory for input is free. A request that was cancelled in the queue stays so.

**Test.** `a_long_pipeline_is_given_up_like_a_short_one`.

**Cost.** Queued requests are kept in the node's memory and not the kernel's.
