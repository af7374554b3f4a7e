# Bugs

One file for each bug: how it showed, what caused it, how it was fixed and which test shows it. `scripts/index-bugs` writes this page.

The kinds, worst first: **loss** of data that was confirmed as saved, or of a commit's atomicity; a **security** hole; a **wrong** answer
or a broken constraint; a crash or hang (**stop**); another broken **promise**. A bug is *refused* if its feature now gets 0A000, and
*left* if it is among [the known issues](../../README.md#known-issues). The scripts that the files name are those of an outside review of
`01ec486`.

Of 0: 0 fixed, 0 refused, 0 left, 0 no bug.
