# The console takes a token, not a password

The console must be behind a login, and it is served on the plain HTTP port beside `/metrics`.
Reasoned, not measured:

- **The SQL password** is what users would expect, but it would cross the network in clear, and it
  opens the ledger. SCRAM in the page needs `crypto.subtle`, which browsers withhold from plain HTTP.
  Checking it also needs the catalog, so no one could log in while the cluster is down.
- **A token signed with the cluster's secret** expires, opens only a read-only page, and can be checked
  by any node or store with no state. Chosen. Its cost: someone with the secret must hand out links.

The server keeps no history either. Each request reads every process twice, a second apart, and the
page remembers the answers. So a console that no one looks at costs nothing, and `tidepool status`
is the same code; but the graphs start empty. History is Prometheus's job.
