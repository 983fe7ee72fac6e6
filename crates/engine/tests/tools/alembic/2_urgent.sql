-- Running upgrade r1 -> r2

ALTER TABLE jobs ADD COLUMN urgent BOOLEAN DEFAULT '0' NOT NULL;

DROP INDEX ix_jobs_site_id;

CREATE INDEX ix_jobs_site_id ON jobs (site_id);

UPDATE alembic_version SET version_num='r2' WHERE alembic_version.version_num = 'r1';

