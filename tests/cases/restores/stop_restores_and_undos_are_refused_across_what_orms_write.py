"""Restores and undos were refused across harmless releases, as Alembic 1.21.0 and drizzle-kit 0.31.11 write them.

Promise: docs/support.md, "Across a release", lists when a restore is refused. A rebuild that does move a column
badly must still be, and so must a release that blanks a key.
"""

from harness import Cluster, cluster, finish
from rollouts_kit import moment


def stamp(old: str, new: str) -> str:
    return f"UPDATE alembic_version SET version_num='{new}' WHERE alembic_version.version_num = '{old}';"


# It has two branches and their merge.
ALEMBIC = [
    """CREATE TABLE alembic_version (
        version_num VARCHAR(32) NOT NULL, CONSTRAINT alembic_version_pkc PRIMARY KEY (version_num));
    CREATE TABLE job (id VARCHAR(8) NOT NULL, title VARCHAR(50), fax TEXT, PRIMARY KEY (id));
    INSERT INTO alembic_version (version_num) VALUES ('a1') RETURNING version_num;""",
    "CREATE TABLE van (id INTEGER NOT NULL, PRIMARY KEY (id));" + stamp("a1", "c3"),
    """ALTER TABLE job ADD COLUMN note TEXT;
    INSERT INTO alembic_version (version_num) VALUES ('b2') RETURNING version_num;""",
    "DELETE FROM alembic_version WHERE alembic_version.version_num = 'b2';" + stamp("c3", "d4"),
    """CREATE TABLE _alembic_tmp_job (id VARCHAR(8) NOT NULL, title VARCHAR(50) NOT NULL,
        fax TEXT, note TEXT, urgent INTEGER DEFAULT '0', PRIMARY KEY (id));
    INSERT INTO _alembic_tmp_job (id, title, fax, note) SELECT job.id, job.title, job.fax, job.note
    FROM job;
    DROP TABLE job;
    ALTER TABLE _alembic_tmp_job RENAME TO job;"""
    + stamp("d4", "e5"),
    "ALTER TABLE job DROP COLUMN fax;" + stamp("e5", "f6"),
]
DRIZZLE = [
    "CREATE TABLE `job` (`id` text PRIMARY KEY NOT NULL, `title` text, `fax` text);",
    """PRAGMA foreign_keys=OFF;--> statement-breakpoint
    CREATE TABLE `__new_job` (`id` text PRIMARY KEY NOT NULL, `title` text NOT NULL, `fax` text);
    INSERT INTO `__new_job`("id", "title", "fax") SELECT "id", "title", "fax" FROM `job`;
    DROP TABLE `job`;--> statement-breakpoint
    ALTER TABLE `__new_job` RENAME TO `job`;--> statement-breakpoint
    PRAGMA foreign_keys=ON;""",
    "ALTER TABLE `job` ADD `urgent` integer DEFAULT 0;",
    "ALTER TABLE `job` DROP COLUMN `fax`;",
]
BAD_MOVE = """CREATE TABLE next(id text PRIMARY KEY NOT NULL, title text, fax text, phone text);
INSERT INTO next SELECT id, title, fax, substr(fax, 1, 3) FROM job;
DROP TABLE job; ALTER TABLE next RENAME TO job;"""
BY_HAND = DRIZZLE[0] + "CREATE TABLE step(name TEXT PRIMARY KEY); INSERT INTO step VALUES ('a');"
BOTH = [["Pump"], ["Valve"]]


def harmed(c: Cluster, name: str, releases: list[str]) -> str:
    """Loses a job after the releases, and gives a moment before them."""
    c.publish(name, 1, releases[0])
    c.create(name, name)
    c.rows(name, "INSERT INTO job VALUES ('p', 'Pump', '555 01'), ('v', 'Valve', '555 02')")
    before = moment()
    for version, sql in enumerate(releases[1:], 2):
        c.abandoning("PUT", f"apps/{name}/versions/{version}", {"sql": sql})
        c.rows(f"{name}/schema/{version}", "SELECT * FROM job")
    c.rows(name, "DELETE FROM job WHERE id = 'p'")
    return before


def restore(c: Cluster, name: str, *words: str) -> None:
    done = c.cli("db", "restore", name, *words)
    if done.returncode != 0:
        finish(False, f"{name} {words}: {done.stderr}")


with cluster() as c:
    trials = {
        "drizzle": DRIZZLE,
        "by-hand": [BY_HAND, "UPDATE step SET name = 'b'"],
        "alembic": ALEMBIC,
    }
    for name, releases in trials.items():
        before = harmed(c, name, releases)
        ways = [["--only-deleted"], [], ["--table", "job"]]
        if name == "alembic":
            ways += [[*way, "--without-release", "2"] for way in ways]
        for way in ways:
            restore(c, name, before, *way)
            assert c.rows(name, "SELECT title FROM job ORDER BY 1") == BOTH, (name, way)
            c.rows(name, "DELETE FROM job WHERE id = 'p'")
    for version in "26":
        restore(c, "alembic", "--undo-upgrade", version)
    stamps = c.rows("alembic", "SELECT * FROM alembic_version")

    losses = {
        "moved": [DRIZZLE[0], BAD_MOVE, DRIZZLE[-1]],
        "blanked": [BY_HAND, "UPDATE step SET name = ''"],
    }
    for name, releases in losses.items():
        done = c.cli("db", "restore", name, harmed(c, name, releases))
        assert "would not come back" in done.stderr, (name, done)
finish(stamps == [["f6"]], f"the schema is at f6, and Alembic's table has {stamps}")
