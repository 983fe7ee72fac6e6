"""Behind nginx's defaults, the serverless driver can't run a single INSERT of over 64 KiB whose text has "pragma" in it."""

# T5, E2; apps.md: if a proxy hides the URL, "single statements and batch() still work". hrana/src/mark.rs:96 takes any
# long text with the letters PRAGMA, BEGIN or SAVEPOINT, even inside a word in a string, for one that needs a mark.
# So does the script of a dump that starts with `PRAGMA foreign_keys=ON`. The control has another word.

import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import harness
from harness import SKIPPED, finish, until
from operator_kit import CONTROL, free_ports, site

FOLDER = Path(os.environ.get("NODE_CLIENTS", Path(harness.__file__).parents[1] / "clients"))
NGINX = os.environ.get("NGINX_BINARY") or shutil.which("nginx")
WORD = "practical" if CONTROL else "pragmatic"
APP = """
import { connect } from "@tursodatabase/serverless";
const db = connect({ url: process.argv[1], authToken: process.env.TOKEN });
const text = `a ${process.argv[2]} fix `.padEnd(70000, "x");
console.log(await db.exec(`INSERT INTO jobs VALUES (1, '${text}')`).then(() => "ok", (error) => error.message));
"""
if not NGINX or not (FOLDER / "node_modules/@tursodatabase/serverless").exists():
    print("this needs nginx and @tursodatabase/serverless")
    sys.exit(SKIPPED)

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    s.create("acme")
    s.ids("acme")
    port, folder = free_ports(), s.folder / "nginx"
    folder.mkdir()
    words = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=db"
    words += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(words.split(), cwd=folder, capture_output=True, check=True)
    temporary = "".join(
        f"{it}_temp_path {it};" for it in "client_body proxy fastcgi uwsgi scgi".split()
    )
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid pid; events {{}}
        http {{ access_log off; client_body_buffer_size 1m; {temporary}
          upstream edges {{ server 127.0.0.1:{s.nodes["us-east-1"]["port"]}; }}
          server {{ listen 127.0.0.1:{port} ssl;
            ssl_certificate cert.pem; ssl_certificate_key key.pem;
            location / {{ proxy_pass https://edges/; }} }} }}""")
    proxy = subprocess.Popen([NGINX, "-p", folder, "-c", "nginx.conf", "-e", "error.log"])
    try:
        assert until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, 10)
        said = subprocess.run(
            ["node", "--input-type=module", "-e", APP, f"https://127.0.0.1:{port}/db/acme/", WORD],
            cwd=FOLDER,
            env=os.environ | {"TOKEN": s.token, "NODE_EXTRA_CA_CERTS": str(folder / "cert.pem")},
            capture_output=True,
            text=True,
            timeout=60,
        )
    finally:
        proxy.terminate()
    finish(
        s.ids("acme") == [1],
        f"expected the row, and the driver was told: {said.stdout}{said.stderr}",
    )
