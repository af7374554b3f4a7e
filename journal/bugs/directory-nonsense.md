# A directory's malformed answer ended the node, or admitted the login

Area: access. Kind: security. Outcome: fixed.

Found by the audit, with a server that answers with nonsense. `ldap3` read the answers:

- Two million nested sequences overflowed the stack, which ends the node. With `ldaptls=1` the first answer comes before TLS, so anyone on the path could send that.
- A result code without digits counted as 0, and the end of a search was taken for the answer to a bind. Both admitted the login. Only a server with a trusted certificate could send those.
- An empty sequence, or a message in Latin-1, made it panic. That ended only the login, but the next server was not asked.

**Fix.** `logins/src/conversation.rs` reads the answers, one level at a time and up to 64 KiB. Only a whole answer of the right kind and id is a verdict.
A rule's filter, which the crate still parses by recursion, may have 100 parts.

**Test.** Cluster `directory::nonsense_from_a_server_only_sends_the_login_to_the_next`, and those in `conversation.rs`.
