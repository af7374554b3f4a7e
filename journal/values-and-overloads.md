# Values that describe themselves, and PostgreSQL's overloads to the letter

**Problem.** A transfer must not pay for the breadth of SQL, and the rest of SQL must give
PostgreSQL's answers to the last digit. The choices here were reasoned and then checked for
answers; their speed was not measured against alternatives.

**Does a value know its type?** PostgreSQL's `Datum` doesn't, so every comparison, hash and output
goes through a function looked up by type. I gave `Value` enough variants to compare, hash and print
itself: `character(n)` apart from text, an enum's label with its place, a `regclass` with its name.
Sorts, hash tables and keys then need no type, and a function is a plain pointer. It fits in 24
bytes, with strings up to 23 bytes and numerics up to 18 digits inline.

All integers share one variant, so that an `int8` can probe an `int4` index with no cast. That went
one step too far: `oid` shares it too, and JSON prints an oid as a string. The comparison with
PostgreSQL found it. Within rows the field's type tells; a bare oid to JSON is refused.

**Numerics.** `rust_decimal` stops at 96 bits, and no library has PostgreSQL's rules for scale,
which are most of the work. So: 64 bits of digits computed in 128, and `num-bigint` beyond. I had
taken the scale of a quotient for a property of the numbers. It depends on their first digits in
base 10000, and that of a power even on the rounding of a coarse estimate, which one statement in
100,000 showed (1e-7 to the power 3.99999996).

**One overload or all?** `int4 = float4` would work with only `float4 = float4` declared, and give
another answer than PostgreSQL, which goes through `float8`. Which overloads exist decides what a
call means, so the tables declare them all. Even types that we lack matter: `trunc('2')` is
ambiguous in PostgreSQL because of `macaddr`. Watchdogs keep such calls ambiguous.

**Regular expressions.** PostgreSQL takes the longest match, and the `regex` crate the first. An
engine of our own with POSIX's rules for groups would be the largest file in the crate. Instead each
pattern is compiled both ways. Whether it matches is the same; its end comes from the longest; and
if the groups could depend on the difference, the call is refused. That was 135 of 104,000 generated
statements.

**A function cannot yield,** and a node that computes for a second loses its lease. LIKE,
`translate`, `@>` and `gcd` take time as the product of their arguments' sizes, so they refuse
beyond 2^27 steps. Printing nested rows doubles their quotes at each level, so that is bounded when
the row is built.

**Keys.** Every type maps to an integer or an escaped string. An integer takes one byte more than
its significant bytes, and that byte also says NULL, so account 30,000,000 is 5 bytes. A column's
end can be found without knowing its type.
