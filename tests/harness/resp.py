"""A RESP2 and RESP3 client that never retries, reconnects or converts.

A bulk string is bytes, a simple string a `Simple` (a str), a map a dict, and a null None.
"""

import socket
import ssl
from typing import Any, Iterable, Optional, Sequence, Union

Argument = Union[bytes, str, int, float]


class Simple(str):
    pass


class Verbatim(bytes):
    """With its "txt:" in front."""


class Set(list[Any]):
    pass


class Push(list[Any]):
    pass


class Error(Exception):
    @property
    def prefix(self) -> str:
        return str(self).split(" ", 1)[0]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Error) and self.args == other.args

    def __hash__(self) -> int:
        return hash(self.args)


def encode(*command: Argument) -> bytes:
    words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


class Client:
    def __init__(
        self,
        port: int,
        protocol: int = 2,
        timeout: float = 30,
        password: Optional[str] = None,
        tls: Optional[ssl.SSLContext] = None,
        source: Optional[str] = None,
    ):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout, (source, 0) if source else None)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self._input = self.socket.makefile("rb")
        self._raw = bytearray()
        if password is not None:
            self("AUTH", password)
        if protocol != 2:
            self("HELLO", protocol)

    def __call__(self, *command: Argument) -> Any:
        """The reply. An error is raised."""
        reply = self.ask(*command)
        if isinstance(reply, Error):
            raise reply
        return reply

    def ask(self, *command: Argument) -> Any:
        """The reply. An error is returned."""
        self.send(*command)
        return self.read()

    def pipeline(self, commands: Iterable[Sequence[Argument]]) -> list[Any]:
        requests = [encode(*command) for command in commands]
        self.socket.sendall(b"".join(requests))
        return [self.read() for _ in requests]

    def send(self, *command: Argument) -> None:
        self.socket.sendall(encode(*command))

    def read(self) -> Any:
        """The next reply. Raises ConnectionError if the server has closed the connection."""
        self._raw.clear()
        return self._value()

    def read_raw(self) -> bytes:
        """The next reply, as it was on the wire."""
        self.read()
        return self.last_raw

    @property
    def last_raw(self) -> bytes:
        return bytes(self._raw)

    def info(self, *sections: str) -> dict[str, str]:
        lines = self("INFO", *sections).removeprefix(b"txt:").decode().splitlines()
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def close(self) -> None:
        self._input.close()
        self.socket.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _line(self, length: Optional[int] = None) -> bytes:
        line = self._input.readline() if length is None else self._input.read(length + 2)
        if not line.endswith(b"\r\n"):
            raise ConnectionError(f"the reply ended early or badly: {line[-80:]!r}")
        self._raw += line
        return line[:-2]

    def _value(self) -> Any:
        line = self._line()
        kind, rest = line[:1].decode(), line[1:].decode(errors="backslashreplace")
        if kind == "_" or (kind in "$*" and rest == "-1"):
            return None
        if kind in "$=":
            return {"$": bytes, "=": Verbatim}[kind](self._line(int(rest)))
        if kind in "*~>":
            return {"*": list, "~": Set, ">": Push}[kind](self._value() for _ in range(int(rest)))
        if kind == "%":
            return {self._value(): self._value() for _ in range(int(rest))}
        if kind == "#":
            return rest == "t"
        return {"+": Simple, "-": Error, ":": int, "(": int, ",": float}[kind](rest)
