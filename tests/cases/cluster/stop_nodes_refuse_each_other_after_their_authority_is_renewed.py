"""Running nodes keep their first certificates and authority, and refuse a node that has new ones."""

# The settings are behind links that are swapped at each update, as Kubernetes mounts them.

import shutil
import ssl

from harness import finish, until
from operator_kit import IDS, JOBS, site
from outside_kit import shown, words_on_certificates

with site({"us-east": 3}) as s:
    s.file.write_text(s.file.read_text().replace('dir = "', f'dir = "{s.folder}/'))
    keys, mount = s.folder / "keys", s.folder / "mount"

    def deploy(version: str, files: dict[str, str]) -> None:
        (mount / version / "keys").mkdir(parents=True)
        for name, text in files.items():
            (mount / version / "keys" / name).write_bytes(text.encode("latin-1"))
        shutil.copy(s.file, mount / version)
        earlier = (mount / "..data").resolve()
        (mount / "next").symlink_to(version)
        (mount / "next").replace(mount / "..data")
        shutil.rmtree(earlier, ignore_errors=True)

    def read_keys() -> dict[str, str]:
        return {it.name: it.read_bytes().decode("latin-1") for it in keys.iterdir()}

    def all_show(files: dict[str, str]) -> bool:
        return all(
            shown(node["port"]) == ssl.PEM_cert_to_DER_cert(files[f"node-{node['id']}.pem"])
            for node in s.nodes.values()
        )

    old = read_keys()
    for file in [*keys.glob("ca.*"), *keys.glob("node-*")]:
        file.unlink()
    s.init()
    new = read_keys()
    both = {"ca.pem": old["ca.pem"] + new["ca.pem"]}
    (keys / "ca.pem").write_text(both["ca.pem"])
    s.tls.load_verify_locations(keys / "ca.pem")

    deploy("first", old)
    (mount / "cluster.toml").symlink_to("..data/cluster.toml")
    s.start(file=mount / "cluster.toml")
    s.settle()
    s.publish(1, JOBS)
    s.create("quill")

    deploy("too-early", new | {"ca.pem": old["ca.pem"]})
    if not until(lambda: words_on_certificates(s), 15):
        finish(False, "status doesn't say that the new certificates can't be used")
    assert all_show(old)

    deploy("both", new | both)
    assert until(lambda: all_show(new), 15)
    deploy("last", new)
    for name in ("us-east-1", "store-1"):
        s.kill(name)
        s.start(name, file=mount / "cluster.toml")
    s.settle()
    s.rows("quill", "INSERT INTO jobs VALUES (1, 'after')", door="us-east-1")
    s.door = "us-east-2"
    assert s.lake(IDS) == [[1]]
    said = [it["what"] for it in s.status()["warnings"]]
    stale = [what for what in said if "certificate" in what or "the edit" in what]
    finish(not stale, f"after the renewal, status warns of {stale}")
