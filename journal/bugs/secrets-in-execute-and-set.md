# Two spellings let a secret into the log and the statistics

Area: access. Kind: security. Outcome: fixed.

Reviews suspected both; there was no script. `CREATE TABLE AS EXECUTE` logged the arguments of a statement that mentions a password, and `pg_stat_statements` kept the value of `SET app.key = secret`.

**Cause.** The trail looked for an EXECUTE only under EXPLAIN. A value that is written as a name was not taken for a constant.

**Fix.** It looks under both statements that can hold one. All of a SET's values are constants.

**Cost.** None.

**Test.** `audit_trail::a_password_is_hidden_however_its_routine_is_spelled`, and `no_constant_survives` in `session/src/statistics/text.rs`.
