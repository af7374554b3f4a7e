# The cluster has one format, and an operator raises it

**Problem.** Upgrade without stopping, and be able to go back. Messages are postcard, which has no room for a
field that the reader does not know.

| Option | What decided |
|---|---|
| An encoding that describes itself | It costs on every frame, and still does not say when a new *meaning* may be used |
| Each link agrees on a version | Logs, pages and relayed frames are read by others than those they were sent to |
| **One format for the cluster, in the control plane** | One question, "may I make this yet?", covers wire and disk alike |

It is raised by a command and not by itself, because that is the one step that can't be undone.

**The first use** was to keep dead nodes in the replicated state, as format 5. The test in CI has one binary, which
`--newest-format` makes pose as the old one. That shows the procedure, but can't notice a change that forgot to ask for
the format. So do the same with the last release's binary before making a new one.

That was done with the binaries of `c277bee` and `7efb9fc`, under 500 transfers a second: half the processes forward, back
again, all forward, and `upgrade`. No request failed, the longest waited 38 ms, and the old binary was refused afterwards.

## Discipline was not enough

Within an hour of further work, the nodes' messages had gained fields with no new format, and every test passed. Then
`scripts/try-upgrade` ran that build beside the earlier one, and the new node panicked at its first frame.

| Option | What decided |
|---|---|
| Build the last release in CI | Five minutes more, and only the messages that the test's load happens to send are tried |
| A hash of the types' definitions | It also fails for a variant at the end, which is the right way to change |
| **Values that the last release encoded, one for each name in each type** | Milliseconds. The fuzzer finds them, steered by the names that `Debug` prints |

It sees shapes and not meanings, so the script is still to be run before a release. Builds from before the recording
can't run beside this one: stop all nodes to move on from them. Their disks and backups are read as they are.
