# Read errors that passed destroyed intact pages

Area: stores. Kind: loss. Outcome: fixed.

Newly found, by making every `pread` of the three stores fail with EIO for three seconds, as when a shared array resets. No byte had changed, but committed
rows could never be read again, and `tidepool status` still promised a spare store.

**Cause.** EIO was taken for damage at once. Each store noted the page as lost, and its cleaner removed the segment. An encrypted store also took any
error in reading a file's nonce for damage.

**Fix.** A read that gets EIO is tried again. The error counts as damage only if it lasts for 15 s, while another file can be read from that disk
(`process/read_errors.rs`). The status names a store that has lost pages or entries, and promises no spare meanwhile.

A bad sector now holds up one store's reads for those 15 s. Errors that last longer, spare the other file, and strike two disks, are still two bad disks.

**A wrong turn.** Ending the process at any EIO would be simpler. But the scrub would then end a store with one bad sector at every start, and
two such stores would stop a cluster that can now mend itself.

**Tests.** Those in `read_errors.rs`. The experiment above was repeated, and every row was there.
