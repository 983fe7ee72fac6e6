"""The whole run. Each host plays its own part by the clock, so the hosts need no other link."""

import json
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from os import getpid

from .cluster import PATIENCE, Cluster, NoAnswer
from .generators import conducts, generate, log_of, rates_of
from .plan import Arguments, Json, json_lines
from .processes import TIMETABLE, clock, end, enrol, note, start_node

# When each event falls due, as a share of the run. The kills come last, since a host that loses
# its power plays no further part.
QUERY, STAGE, EVACUATION, QUERY_AGAIN = 0.1, 0.15, 0.3, 0.95
RESTARTS, EDGE_DOWN, COMMITTER_DOWN = (0.5, 0.65), (0.7, 0.73), (0.85, 0.88)
LONGEST_WARM_UP = 15
ACROSS_WORKSPACES = (
    "SELECT status, count(*), sum(revision), count(DISTINCT _db) FROM jobs GROUP BY 1 ORDER BY 1"
)


class Run:
    def __init__(self, args: Arguments) -> None:
        self.args, self.cluster = args, Cluster(args.folder)
        self.plan = self.cluster.plan
        self.began = args.at + min(max(args.seconds // 2, 1), LONGEST_WARM_UP)
        self.went_well = True

    def wait_for(self, share: float, early: float = 0) -> None:
        time.sleep(max(self.began + share * self.args.seconds - early - time.time(), 0))

    def play(self, part: Callable[[], None]) -> None:
        """One part's failure spares the others."""
        try:
            part()
        except (NoAnswer, RuntimeError, OSError) as error:
            self.went_well = False
            note(self.args.logs, "failure", run=self.args.name, why=str(error))
            print(error, file=sys.stderr)

    def send_traffic(self) -> None:
        args, rates = self.args, [self.args.rate or self.plan["rate"]]
        options = ["--loaded", "--no-lake-audit", "--scenario=watch", "--each-second"]
        options += [f"--seconds={args.seconds}", f"--start-at={clock(args.at)}"]
        releases = [f"--release-every={args.release_every}"]
        releases += [f"--stage-after={round(STAGE * args.seconds)}"]
        if not generate(args, self.cluster, lambda it: [*options, rates_of(it, rates)], releases):
            raise RuntimeError(f"a generator on {args.host} failed")

    def ask_twice(self) -> None:
        snapshot = None
        for turn, share in enumerate([QUERY, QUERY_AGAIN]):
            self.wait_for(share)
            asked, answer = time.time(), self.cluster.query(ACROSS_WORKSPACES, snapshot, turn)
            snapshot, took = answer["snapshot"], time.time() - asked
            note(self.args.logs, "query", run=self.args.name, seconds=took, rows=answer["rows"])

    def evacuate(self) -> None:
        if not (region := self.plan["evacuated"]):
            return
        self.wait_for(EVACUATION)
        note(self.args.logs, "evacuating", run=self.args.name, region=region)
        path, limit = f"/v1/regions/{region}/evacuate", self.args.seconds + PATIENCE
        moved = self.cluster.insist([self.cluster.calm_node()], path, {}, limit)["moved"]
        note(self.args.logs, "evacuated", run=self.args.name, moved=moved)

    def restart_in_turn(self) -> None:
        edges = [it for it in self.cluster.edges if it["region"] == self.plan["restarted"]]
        for turn, edge in enumerate(edges):
            if edge["host"] == self.args.host:
                self.wait_for(RESTARTS[0] + (RESTARTS[1] - RESTARTS[0]) * turn / len(edges))
                self.wait_until_spared(edge)
                end(self.args.logs, [edge["name"]], kills=False)
                start_node(self.args, edge)

    def wait_until_spared(self, edge: Json) -> None:
        deadline = time.time() + PATIENCE
        while True:
            try:
                self.cluster.call(edge, "/ready?stop")
                return
            except NoAnswer:
                if time.time() > deadline:
                    raise
                time.sleep(0.25)

    def kill_edge(self) -> None:
        self.kill(self.plan["killed"], EDGE_DOWN)

    def kill_committer(self) -> None:
        if any(node["host"] == self.args.host for node in self.cluster.lakes):
            # Every lake host asks before any has killed, so they agree.
            self.wait_for(COMMITTER_DOWN[0], early=1)
            self.kill(self.cluster.committer(), COMMITTER_DOWN)

    def kill(self, node: Json, down: tuple[float, float]) -> None:
        if node["host"] == self.args.host:
            self.wait_for(down[0])
            end(self.args.logs, [node["name"]], kills=True)
            self.wait_for(down[1])
            start_node(self.args, node)


def run(args: Arguments) -> None:
    """The whole run: traffic, releases, an evacuation, restarts, kills, queries and the audit."""
    if args.at + args.seconds < time.time():
        sys.exit(f"--at has long passed: the time is {time.time():.0f}")
    enrol(args.logs, TIMETABLE, getpid())
    it = Run(args)
    parts = [it.send_traffic, it.restart_in_turn]
    parts += [] if args.leave_kills else [it.kill_edge, it.kill_committer]
    if conducts(args, it.cluster):
        note(args.logs, "timetable", run=args.name)
        parts += [it.ask_twice, it.evacuate]
        for what, down in [
            (it.plan["killed"]["host"], EDGE_DOWN),
            ("The committer", COMMITTER_DOWN),
        ]:
            since, until = (it.began + share * args.seconds for share in down)
            print(f"{what} is to be down from {since:.0f} to {until:.0f}", flush=True)
    threads = [threading.Thread(target=it.play, args=[part], daemon=True) for part in parts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    # `collect` waits for this step, also on a host whose part has ended early.
    it.wait_for(1)
    it.play(lambda: audit(args))
    sys.exit(not it.went_well)


def audit(args: Arguments) -> None:
    """Sums the whole lake, for `report` to compare with what a run's generators had acknowledged."""
    cluster = Cluster(args.folder)
    if not conducts(args, cluster):
        return
    ours = [log_of(args, it) for it in cluster.plan["generators"] if it["host"] == args.host]
    results = [result for path in ours for result in json_lines(path.read_text())]
    results = [it for it in results if "lake_checks" in it]
    if not results:
        raise RuntimeError(f"no generator on {args.host} has finished the run {args.name}")
    checks, began = results[0]["lake_checks"], time.time()
    moment = settled_moment(cluster)

    def answer(number: int) -> list[int]:
        rows = cluster.query(checks[number]["sql"], moment, number)["rows"]
        return [int(value or 0) for value in rows[0]]

    # Several that each keep a table's rows don't fit the lake's memory, and then take minutes.
    plain = [number for number, it in enumerate(checks) if "FROM (" not in it["sql"]]
    with ThreadPoolExecutor(len(cluster.lakes)) as pool:
        rows = dict(zip(plain, pool.map(answer, plain), strict=True))
    sums = {it["name"]: rows.get(number) or answer(number) for number, it in enumerate(checks)}
    lake = json.loads(cluster.call(cluster.calm_node(), "/v1/lake", timeout=PATIENCE))
    note(args.logs, "audit", run=args.name, sums=sums, seconds=time.time() - began, lake=lake)


def settled_moment(cluster: Cluster) -> str:
    """Another host's generator may have started late, so this waits until the writes have ended."""
    last = None
    while True:
        moment = clock(time.time() - 0.1)
        rows = cluster.query("SELECT sum(revision) FROM jobs", moment, 0)["rows"]
        if rows == last:
            return moment
        last = rows
        time.sleep(1)
