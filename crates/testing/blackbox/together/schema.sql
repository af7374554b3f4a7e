CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, tag bigint);
CREATE INDEX ON accounts (tag);

-- Each transaction leaves one. It has moved the amount from `span` accounts at `payer` to as many at `payee`.
CREATE TABLE deeds (id bigint PRIMARY KEY, reference bigint, payer int, payee int, span int, amount int) PARTITION BY HASH (id);
CREATE TABLE deeds_0 PARTITION OF deeds FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE deeds_1 PARTITION OF deeds FOR VALUES WITH (MODULUS 2, REMAINDER 1);
-- It is read, and locked by prepared transactions, so seldom that its entries are written without claims.
CREATE INDEX ON deeds (reference) WHERE reference IS NOT NULL;

CREATE TABLE shelves (id int PRIMARY KEY, digest bigint NOT NULL DEFAULT 0);
CREATE TABLE stock (
    shelf int REFERENCES shelves, id int, place int, n int NOT NULL, touches int DEFAULT 0,
    PRIMARY KEY (shelf, id), UNIQUE (shelf, place)
) PARTITION BY LIST (shelf);
CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1);
CREATE TABLE stock_rest PARTITION OF stock DEFAULT;
ALTER TABLE stock_1 REPLICA IDENTITY FULL;
CREATE INDEX ON stock (n);

CREATE TABLE rates (id int PRIMARY KEY, rate int);
CREATE INDEX ON rates (rate);

-- All are zero in every state that the clients commit.
CREATE VIEW flaws AS SELECT
    (SELECT count(*) FROM accounts LEFT JOIN (
        SELECT first + step AS id, sum(change) AS total
        FROM (SELECT payer AS first, span, -amount AS change FROM deeds UNION ALL SELECT payee, span, amount FROM deeds) legs,
            generate_series(0, span - 1) step GROUP BY 1) totals USING (id)
     WHERE balance <> coalesce(total, 0)) AS accounts,
    (SELECT count(*) FROM shelves LEFT JOIN (SELECT shelf AS id, sum(id::bigint * n + place) AS total FROM stock GROUP BY 1) totals USING (id)
     WHERE digest <> coalesce(total, 0)) AS shelves,
    (SELECT coalesce(sum(id), 0) FROM rates) AS rates;
