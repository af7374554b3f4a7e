# While most nodes are slow, one may lose its lease or be evicted

Area: hangs. Kind: promise. Outcome: left.

`--seed 900239 --stack full` aims six `SlowNode` faults at four of five nodes, two of them twice, and then tells one to leave. Only a minority may be demoted.
With `--chains` a node is evicted as "cut off from its peers", 0.54 s into the change of epoch. With `--sql` or `--spills` a node is without a lease for a moment,
and a client gets 08007 or 57P03. No node is stopped for more than 60 ms at a time.

Not confirmed: a node that both stutters and is distant may take too long over each renewal, and peers may take a slow change of epoch for a cut.
