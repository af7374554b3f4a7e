ALTER SEQUENCE transfers_id_seq CACHE 1000;
