# Login rules are a setting of the first role

**Problem.** A bank's people log in by its directory, its services by certificate, and its superuser from one network. tidepool had one rule for each node, and none by role or address.

## Where the rules are kept

| Option | Verdict |
|---|---|
| A file on each node | Refused. With 24 nodes, one stale file admits whom the others refuse, and a restore would come up open. |
| A new kind of object in the catalog | Refused. It needs a stored form and its own statements, and no dump would have it. |
| A setting of a database | Refused. It would go with that database, and its owner could change it. |
| A setting of the first role | Chosen. That role can't be dropped. Backups, standbys and `pg_dumpall` carry it with no new code, and PostgreSQL takes the dump's line as an application's setting. |

The choice has three costs. `RESET ALL` on that role must spare the rules, its sessions must not load them, and `rolconfig` must hide them from others.

A login reads the rules from the same catalog as its role, and again once the client has answered. So rules that commit during a login hold for it.

## Lockouts

Refusing any rules that exclude the session that sets them was the first idea. It would refuse a dump's line at another site, and leave that copy with no rules. So that is a warning,
and only rules that name no superuser are refused. The way back in is a node's flag, since that works on a standby too, where nothing can be written.

## The directory

- **No cache.** It would let people in during an outage, but also those who were just disabled. A login costs one connection and one or three requests.
- **The search's password is a file of the node.** In the rules it would be in every dump, and in each place that shows a statement. PostgreSQL's option for it is refused, and a statement that names it is shown without its text.
- **`ldap3` without its TLS.** That feature brings nine more crates, with a second parser of certificates. The node makes the TLS connection itself. At first the crate also read the answers, through a pair of sockets. [That could end a node](bugs/directory-nonsense.md), so now it only encodes requests.
- **At most 64 connections to it for each node,** so that a directory that hangs can't use up the descriptors.

Tests: cluster `login_rules`, `directory` (against OpenLDAP), and `switchovers`.
