# Running other people's test suites

Our generated statements use only what we have, so they could not show that of ten open-source
ledgers only one ran. [docs/compatibility.md](../docs/compatibility.md) now opens with what eight
applications' own tests say. This is what running them taught.

**One refusal can cost a thousand tests.** Rails once connects with `geqo=off`. Refusing that left
its pool misconfigured, and 1,389 tests ended in errors, against 276 once it was accepted. Its schema
has one table with INHERITS, and Django's has one column with an ICU collation: without these, no
test of either runs.

**Applications ask the catalogs what to do.** Rails looks `lower` up in `pg_proc` and `pg_cast` to
decide whether it can compare without case. Allowing only the cast in that query would have made it
succeed with the wrong answer, so the built-ins are listed too.

**Test suites are DDL benchmarks.** Django lists all tables with their comments after each test that
commits. `obj_description` gathered every comment for every call, and the run timed out after 15
minutes. With the comments gathered once for each catalog, it takes about two minutes in four parts.
Rails alters every table twice whenever it loads fixtures. That still makes its suite several times
slower than on PostgreSQL, since each statement closes a table lock across the cluster.

**A wrong guess.** Most of pg-boss's tests failed at first, with deadlocks and duplicate types, and
partitioning was the suspect. But the suite had started a process for each core, and its tests were
timing out. With three processes all pass.

**Formance's deadlock was between two of its own migrations.** Each reads a table and then creates a
trigger on it. CREATE TRIGGER closed the table's lock, so two that had both read waited for each
other. Writers now enter a second lock, and CREATE TRIGGER closes only that. The cost is one more
local entry for each table that a transaction writes. CREATE INDEX still keeps readers out.

## How the figures were taken

All eight ran again on a release build of `5d8ee447`, over three nodes, and had their earlier counts. Django's packages ran in three parts, and Rails' files in six.
That gave Rails 7,796 tests, of which 10 are skipped and 7,762 pass. The 24 that fail are the same on `01ec486`. Some of Procrastinate's tests give a worker a second to start:
five failed while the machine had a load of over 200, and one at about 80.

The first figures were of debug builds, on a busy machine, as the features landed: not all on one commit. On tidepool, Rails' files
ran in five parts and Django's packages, from its source package, in four. On PostgreSQL each ran in one. Formance passed three
runs of three. Django's packages were:

    basic aggregation aggregation_regress annotations backends bulk_create constraints
    custom_lookups datetimes dates db_functions delete delete_regress expressions expressions_case
    expressions_window indexes inspectdb introspection lookup many_to_many many_to_one migrations
    model_fields model_inheritance one_to_one ordering prefetch_related queries raw_query schema
    select_for_update select_related timezones transactions transaction_hooks update
