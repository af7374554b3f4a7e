-- Random values, as macros: calls of SQL functions made the load several times slower.
\set letters 'md5(random()::text)'
\set name 'left(' :letters ', 6 + floor(random() * 5)::int)'
\set street 'left(' :letters ', 10 + floor(random() * 11)::int)'
\set brand 'left(CASE WHEN random() < 0.1 THEN ''ORIGINAL'' ELSE '''' END || repeat(' :letters ', 2), 26 + floor(random() * 25)::int)'
\set syllables '(''{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}''::text[])'
