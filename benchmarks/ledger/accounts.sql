INSERT INTO accounts SELECT id, md5(id::text), 10000000000 FROM generate_series(:first, :last) id;
