-- Running upgrade r3 -> r4

DROP INDEX ix_jobs_site_id;

CREATE INDEX ix_jobs_site_id ON jobs (site_id);

CREATE TABLE _alembic_tmp_sites (
    id INTEGER NOT NULL, 
    name VARCHAR(80), 
    code TEXT, 
    PRIMARY KEY (id), 
    CONSTRAINT uq_sites_name UNIQUE (name)
);

INSERT INTO _alembic_tmp_sites (id, name) SELECT sites.id, sites.name 
FROM sites;

DROP TABLE sites;

ALTER TABLE _alembic_tmp_sites RENAME TO sites;

UPDATE alembic_version SET version_num='r4' WHERE alembic_version.version_num = 'r3';

