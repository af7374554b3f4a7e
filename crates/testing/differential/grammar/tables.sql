-- All have the same columns, so that any expression fits any of them, but different indexes.
CREATE TABLE account (
    id integer PRIMARY KEY,
    k integer,
    big bigint NOT NULL DEFAULT 5 CHECK (big >= 0),
    amount numeric(10, 2),
    name text UNIQUE,
    flag boolean,
    day date
);
CREATE INDEX ON account (k DESC, amount);
CREATE TABLE entry (
    id integer PRIMARY KEY,
    k integer REFERENCES account ON DELETE CASCADE ON UPDATE SET NULL,
    big bigint,
    amount numeric(10, 2) DEFAULT 1.5 CHECK (amount BETWEEN -100 AND 100),
    name text,
    flag boolean,
    day date
);
CREATE INDEX ON entry (k, id);
CREATE INDEX ON entry (day NULLS FIRST) WHERE flag;
CREATE INDEX ON entry (lower(name));
CREATE TABLE pair (
    id integer,
    k integer,
    big bigint,
    amount numeric(10, 2),
    name text,
    flag boolean,
    day date,
    PRIMARY KEY (k, id)
);
CREATE INDEX ON pair (name, big DESC NULLS LAST);
CREATE TABLE heap (
    id integer,
    k integer,
    big bigint,
    amount numeric(10, 2),
    name text,
    flag boolean,
    day date
);
CREATE VIEW recent AS SELECT * FROM entry WHERE day > '2027-01-02';
