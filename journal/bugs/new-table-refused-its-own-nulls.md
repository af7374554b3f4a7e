# CREATE TABLE AS refused the NULLs of its own query, in a domain that is NOT NULL

Area: statements. Kind: promise. Outcome: fixed.

Newly found. An outer join or an empty subquery gives NULL in any type, and the statement failed with 23502. For a plain column it always had. For a
computed one it began to when those came to keep their domains.

**Cause.** The new table's rows were checked against its domains. PostgreSQL checks a value only when it becomes one of the domain.

**Fix.** The rows of a table's own query are not checked again (`TableLayout::for_own_query`).

**Test.** The end of `scenarios/alone/columns-and-domains.txt`.
