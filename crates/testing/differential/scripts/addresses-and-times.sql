CREATE TABLE login (address inet PRIMARY KEY, at timetz(0));
INSERT INTO login VALUES ('10.1.2.3', '10:00:00.6+02'), ('10.1.2.3/8', '08:00:01Z'), ('10.0.0.9/16', '23:59-05:30'),
  ('::1', '00:00+14'), ('::ffff:1.2.3.4', '24:00'), ('::1.2.3.4', NULL), ('2001:DB8:0:0:1:0:0:1/64', '2024-07-01 12:00 Europe/Paris');
SELECT address, address::text, address::cidr, host(address), masklen(address), family(address), network(address) FROM login ORDER BY 1;
SELECT address << '10.0.0.0/8', address <<= '10.0.0.0/8', address >> '10.0.3.3', address && '10.1.0.0/16'::cidr FROM login;
SELECT min(address), max(address), min(at), max(at), json_agg(login ORDER BY address) FROM login;
SELECT * FROM login WHERE address > '10.0.0.0/9' ORDER BY address DESC;
SELECT '10.1.2.3/8'::cidr;
SELECT '10.1.2'::inet;
SELECT '10.1.2.3/33'::inet;
CREATE INDEX ON login (at);
SELECT at, at::time, at + '15 hours'::interval, date '2024-01-01' + at, at AT TIME ZONE 'JST' FROM login ORDER BY 1;
SELECT at FROM login WHERE at >= '08:00:01+00';
SET TimeZone = 'Asia/Kolkata';
SELECT time '10:00'::timetz, timestamptz '2024-01-01 00:00Z'::timetz, '10:00'::timetz, time '10:00' AT TIME ZONE 'UTC', pg_typeof(current_time);
