"""A script in `js`, which takes orders and gives answers as lines of JSON."""

from __future__ import annotations

import json
import subprocess
import threading
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

from harness import Json
from world import World


class NodeProcess:
    def __init__(self, world: World, script: str, *arguments: str) -> None:
        self.world, self.script, self.lock = world, script, threading.Lock()
        self.log = world.folder / f"{script}.log"
        self.waiting: dict[int, Future[Json | None]] = {}
        self.is_killed = False
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                ["node", Path(__file__).parent / "js" / f"{script}.js", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                encoding="utf-8",
            )
        world.processes.append(self.process)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        """A line that answers no order goes straight into the record."""
        for text in self.process.stdout or []:
            if not (text.startswith("{") and text.endswith("\n")):
                with self.log.open("a") as log:  # libSQL prints its own warnings here
                    log.write(text)
            elif "op" in (line := json.loads(text)):
                self.world.note(line["op"], line)
            elif answer := self.waiting.pop(line.pop("id"), None):
                answer.set_result(line)
        if not self.is_killed:
            self.world.note("client-crash", script=self.script, message=self.log.read_text()[-900:])
        self.is_killed = True
        for answer in list(self.waiting.values()):
            answer.set_result(None)

    def order(self, what: str, details: Json) -> Future[Json | None]:
        """The answer is None if the process ends first."""
        answer: Future[Json | None] = Future()
        self.waiting[number := next(self.world.ids)] = answer
        assert self.process.stdin
        with self.lock, suppress(BrokenPipeError):
            print(json.dumps(details | {"do": what, "id": number}), file=self.process.stdin)
            self.process.stdin.flush()
        return answer

    def ask(self, what: str, details: Json, seconds: float) -> Json | None:
        with suppress(TimeoutError):
            return self.order(what, details).result(0 if self.is_killed else seconds)
        return None

    def kill(self) -> None:
        self.is_killed = True
        self.process.kill()
        self.process.wait()
