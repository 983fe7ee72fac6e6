"""Withdrawing a paused version locks the app and retires old clients where the pause had held that."""

from harness import Failure, cluster, finish
from rollouts_kit import Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);", "idle")
    shop.publish("ALTER TABLE jobs ADD due;", locked=True, retire_before=2)
    shop.steer(pause=True)
    shop.write("idle/schema/1", "CREATE TABLE own(a)")
    shop.withdraw()
    try:
        shop.write("idle/schema/1", "CREATE TABLE more(a)")
        shop.steer(percent=100)
        shop.write("idle/schema/3", "CREATE TABLE last(a)")
    except Failure as failure:
        finish(False, f"after the withdrawal, a client got {failure}")
    finish(True, "its clients go on as before")
