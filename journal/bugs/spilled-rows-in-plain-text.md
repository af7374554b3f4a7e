# A node spilled rows to its temporary files in plain text

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script. So a disk could give away what the stores encrypt.

**Cause.** The files have no names, but their blocks stay on the disk.

**Fix.** Each is encrypted with AES-256 in counter mode, under a random key that is only in memory. That is always so: a
node can't tell whether its stores encrypt.

**Test.** `execute/budget.rs::a_temporary_file_is_not_legible`.

Sorts, joins and index builds that spill pay for the cipher, once in each direction.
