-- What d6ca74a0 ran before it wrote old-collations.tar.gz, with `tidepool backup --to archive`.
CREATE TABLE pairs (
    id int PRIMARY KEY,
    a text COLLATE "C",
    b text COLLATE "en-x-icu",
    differs bool GENERATED ALWAYS AS (a IS DISTINCT FROM b) STORED,
    CHECK (strpos(a, b) = 0)
);
CREATE INDEX ON pairs ((ARRAY[a] && ARRAY[b]));
CREATE INDEX ON pairs (id) WHERE a = ANY (ARRAY[b]);
INSERT INTO pairs VALUES (1, 'x', 'y');
