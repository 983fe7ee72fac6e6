CREATE TABLE alembic_version (
    version_num VARCHAR(32) NOT NULL, 
    CONSTRAINT alembic_version_pkc PRIMARY KEY (version_num)
);

-- Running upgrade  -> r1

CREATE TABLE sites (
    id INTEGER NOT NULL, 
    name TEXT, 
    PRIMARY KEY (id)
);

CREATE TABLE jobs (
    id INTEGER NOT NULL, 
    site_id INTEGER NOT NULL, 
    title TEXT NOT NULL, 
    cost TEXT, 
    note TEXT, 
    PRIMARY KEY (id), 
    FOREIGN KEY(site_id) REFERENCES sites (id) ON DELETE CASCADE
);

CREATE INDEX ix_jobs_site_id ON jobs (site_id);

INSERT INTO alembic_version (version_num) VALUES ('r1') RETURNING version_num;

