"""Carries tries over HTTP, each on a connection of its own, and waits for the first reply."""

import contextlib
import http.client
import io
import os
import selectors
import ssl
import time
from collections.abc import Mapping

from .address import Address
from .verdict import UNKNOWN, Failure, Outcome, outcome_of

_PIECE_BYTES = 64 << 10
# A reply that has begun comes as fast as the network carries it.
_STALLED_REPLY_SECONDS = 10


class Line:
    """One connection, which carries one try at a time."""

    def __init__(self, address: Address, context: ssl.SSLContext | None) -> None:
        self._http = (
            http.client.HTTPSConnection(address.netloc, context=context)
            if address.is_secure
            else http.client.HTTPConnection(address.netloc)
        )
        self._path = f"{address.path}/v3/pipeline"
        self._response: http.client.HTTPResponse | None = None
        self._process = os.getpid()

    def fileno(self) -> int:
        return int(self._http.sock.fileno())

    @property
    def is_reusable(self) -> bool:
        """A forked process has its parent's socket, and either of them would get a reply."""
        if self._http.sock is None or self._process != os.getpid():
            return False
        # An idle socket is readable only if the other side has closed it.
        return not _readable([self], 0)

    def ask(self, body: bytes, headers: Mapping[str, str], patience: float) -> Failure | None:
        """Sends a try, unless it makes no headway for `patience` seconds."""
        try:
            if self._http.sock is None:
                self._http.timeout = patience
                self._http.connect()
        except ssl.SSLCertVerificationError as error:
            return Failure("TLS", f"can't connect to {self._http.host}: {error}", may_pass=False)
        except OSError as error:
            message = f"can't connect to {self._http.host}: {error}"
            return Failure("UNAVAILABLE", message, is_timeout=isinstance(error, TimeoutError))
        pieces = (body[at : at + _PIECE_BYTES] for at in range(0, len(body), _PIECE_BYTES))
        headers = {**headers, "Content-Length": str(len(body))}
        try:
            self._http.sock.settimeout(patience)
            self._http.request("POST", self._path, pieces, headers)
        except (OSError, http.client.HTTPException) as error:
            return _broken(error)
        self._response = http.client.HTTPResponse(self._http.sock, method="POST")
        return None

    def read(self) -> Outcome | None:
        """Nothing if the reply has not begun. TLS also sends bytes that are no part of one."""
        response, socket = self._response, self._http.sock
        assert response is not None and isinstance(response.fp, io.BufferedReader)
        try:
            socket.setblocking(False)
            response.fp.peek(1)
            socket.settimeout(_STALLED_REPLY_SECONDS)
            # This response has the bytes that were peeked at.
            self._http.response_class = lambda *_, **__: response  # type: ignore[assignment]
            self._http.getresponse()
            return outcome_of(response.status, response.read())
        except ssl.SSLWantReadError:
            return None
        except (OSError, http.client.HTTPException) as error:
            self.close()
            return _broken(error)

    def close(self) -> None:
        # This sends nothing for as long as another process has the socket.
        if self._response is not None:
            self._response.close()
        self._http.close()


class Lines:
    """The lines of one connection to a database. Between requests, at most one is open."""

    def __init__(self, address: Address, context: ssl.SSLContext | None) -> None:
        self._address, self._context = address, context
        self._idle: Line | None = None
        self.waiting: list[Line] = []

    def ask(self, body: bytes, headers: Mapping[str, str], patience: float) -> Line | Failure:
        line, self._idle = self._idle, None
        if line is None or not line.is_reusable:
            if line is not None:
                line.close()
            line = Line(self._address, self._context)
        self.waiting.append(line)
        if failure := line.ask(body, headers, patience):
            self.drop(line)
            return failure
        return line

    def wait(self, until: float) -> tuple[Line, Outcome] | None:
        """The next try to end, or nothing if none does by then."""
        while True:
            left = max(until - time.monotonic(), 0)
            for line in _readable(self.waiting, left):
                if (outcome := line.read()) is not None:
                    self.waiting.remove(line)
                    self._keep(line, outcome)
                    return line, outcome
            if left == 0:
                return None

    def drop(self, line: Line) -> None:
        """The server stops a request whose client has hung up."""
        with contextlib.suppress(ValueError):
            self.waiting.remove(line)
            line.close()

    def drop_waiting(self) -> None:
        for line in list(self.waiting):
            self.drop(line)

    def close(self) -> None:
        self.drop_waiting()
        if self._idle is not None:
            self._idle.close()

    def _keep(self, line: Line, outcome: Outcome) -> None:
        # After a failure, a balancer may give a new connection to a better edge.
        if isinstance(outcome, Failure) and outcome.code == UNKNOWN:
            return line.close()
        if self._idle is not None:
            self._idle.close()
        self._idle = line


def _readable(lines: list[Line], seconds: float) -> list[Line]:
    if not lines:
        time.sleep(seconds)
        return []
    with selectors.DefaultSelector() as selector:
        for line in lines:
            selector.register(line, selectors.EVENT_READ, line)
        return [key.data for key, _ in selector.select(seconds)]


def _broken(error: Exception) -> Failure:
    return Failure(UNKNOWN, f"the connection broke: {error!r}")
