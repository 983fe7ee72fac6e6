-- Running upgrade r2 -> r3

CREATE TABLE _alembic_tmp_jobs (
    id INTEGER NOT NULL, 
    site_id INTEGER NOT NULL, 
    title TEXT NOT NULL, 
    cost INTEGER, 
    urgent BOOLEAN DEFAULT '0' NOT NULL, 
    PRIMARY KEY (id), 
    FOREIGN KEY(site_id) REFERENCES sites (id) ON DELETE CASCADE
);

INSERT INTO _alembic_tmp_jobs (id, site_id, title, cost, urgent) SELECT jobs.id, jobs.site_id, jobs.title, CAST(jobs.cost AS INTEGER) AS cost, jobs.urgent 
FROM jobs;

DROP TABLE jobs;

ALTER TABLE _alembic_tmp_jobs RENAME TO jobs;

CREATE INDEX ix_jobs_site_id ON jobs (site_id);

UPDATE alembic_version SET version_num='r3' WHERE alembic_version.version_num = 'r2';

