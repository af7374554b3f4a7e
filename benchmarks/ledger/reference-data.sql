-- Each transfer and each entry also names rows of small tables that seldom change.
DROP TABLE IF EXISTS currencies, channels;
CREATE TABLE currencies (code text PRIMARY KEY, name text NOT NULL);
INSERT INTO currencies VALUES ('EUR', 'euro'), ('GBP', 'pound sterling'), ('USD', 'US dollar');
CREATE TABLE channels (id int PRIMARY KEY);
INSERT INTO channels SELECT generate_series(0, 20);

ALTER TABLE entries ADD currency text NOT NULL DEFAULT 'EUR' REFERENCES currencies;
ALTER TABLE transfers ADD channel int NOT NULL DEFAULT 20 * random() ^ 3 REFERENCES channels;
