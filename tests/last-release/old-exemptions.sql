-- What 0f2cabe1 ran before it wrote old-exemptions.tar.gz, with `tidepool backup --to archive`.
CREATE USER clerk PASSWORD 'secret';
CREATE ROLE auditor;
CREATE TABLE cards (pin text);
GRANT ALL ON cards TO clerk;
SET ROLE clerk;
ALTER ROLE clerk SET pgaudit.role = '';
ALTER ROLE clerk IN DATABASE tidepool SET pgaudit.log = 'write';
