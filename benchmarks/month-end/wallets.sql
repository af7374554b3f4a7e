CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
INSERT INTO wallets SELECT id, 1000000 FROM generate_series(1, 300000) id;
VACUUM ANALYZE wallets;
