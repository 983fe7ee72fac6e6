"""After a FULL JOIN on a name, an export's view uses that name without its collation or type."""

from harness import finish
from schemas_kit import workspace

FIRST = """CREATE TABLE invites(email TEXT COLLATE NOCASE, site INTEGER, cost TEXT);
    CREATE TABLE users(email TEXT COLLATE NOCASE, site INTEGER); CREATE TABLE mails(email TEXT, site TEXT)"""
RETYPE = "ALTER TABLE invites ALTER COLUMN cost TO cost INTEGER;"
JOINED = "FROM invites FULL JOIN users USING (email, site)"
VIEWS = [
    f"SELECT cost + 0 {JOINED} WHERE email = 'ANN@X'",
    f"SELECT cost + 0 {JOINED} WHERE 'CY@X' = email OR email IN ('BOB@X') ORDER BY 1",
    f"SELECT cost + 0 {JOINED} WHERE site = '1'",
    f"SELECT email, cost + 0 {JOINED} ORDER BY email",
    f"SELECT count(DISTINCT email), min(email), sum(cost + 0) {JOINED}",
    f"SELECT count(*), sum(cost + 0) {JOINED} GROUP BY email",
    f"SELECT n FROM (SELECT email, site, cost + 0 n {JOINED}) WHERE email = 'ANN@X' AND site = '1'",
    f"SELECT cost + 0 {JOINED} JOIN mails USING (email)",
    f"SELECT cost + 0 {JOINED} JOIN mails USING (site)",
    f"SELECT cost + 0 {JOINED} JOIN mails m ON m.rowid = 1 WHERE m.email = invites.email",
    "SELECT cost + 0 FROM mails FULL JOIN invites USING (email) WHERE email = 'ANN@X'",
]

with workspace(FIRST) as w:
    w.write(
        "INSERT INTO invites VALUES ('ann@x', 1, '007'), ('Bob@x', 2, '8'), ('Cy@x', 4, '9')",
        "INSERT INTO users VALUES ('ann@x', 1), ('cy@x', 3)",
        "INSERT INTO mails VALUES ('Ann@x', '01')",
    )
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
