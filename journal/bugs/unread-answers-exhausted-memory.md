# Clients that read no answers, or sent half a message, took a node far past its memory

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, as siblings of [unread notifications](unread-notifications-had-no-sum.md). Sixty clients that each asked for a row of 30 MB and read none of it took a node to three
times `--memory-mib`. Stopping their statements freed nothing, since half a message can't be taken back. And messages that had half arrived could take 1 GiB, whatever that limit was.

While the node is over its limit, a connection whose answer is more than its share, and whose client has taken none of it for half a second, is now ended.
The memory for incoming messages is at most half of what the limit leaves beside the cache.

Tests: `clients_that_read_no_answers_are_ended` and `messages_that_have_half_arrived_are_within_the_limit`, in `cluster/shortages.rs`.
