"""Of two versions that were published together, only the second can be withdrawn."""

from harness import cluster, finish
from rollouts_kit import Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price);")
    shop.publish("UPDATE jobs SET price = 0;")
    shop.publish("ALTER TABLE jobs ADD due;")
    shop.withdraw()
    shop.withdraw()
    withdrawn = [it["version"] for it in shop.status()["versions"] if it["withdrawn"]]
    finish(2 in withdrawn, f"two withdrawals took back only {withdrawn}")
