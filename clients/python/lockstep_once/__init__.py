"""redis-py for Lockstep. Every write is numbered with ONCE, so it can be retried on another node and takes effect once.

    client = Lockstep(["10.0.0.1:6379", "10.0.0.2:6379"])
    client.incrby("gold", 5)
"""

from __future__ import annotations

import mmap
import os
import random
import socket
import threading
import time
import uuid
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Callable, Iterator, Sequence

import redis
import redis.backoff
import redis.client
import redis.retry

__all__ = ["GaveUp", "Lockstep", "Transaction"]

_REPLY_SECONDS = 6  # a node that is alive answers sooner, unless the command blocks or is a long read
_PROBE_SECONDS = 2
_KEEPALIVE = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 5}
_PASSING = ("CLUSTERDOWN", "TRYAGAIN", "NOTRUN", "INDOUBT")
_NODES_MARK = "(connect again)"  # ends each of those on an ordered connection, unless a script has made it up
_OTHERS_ID = "ONCE id belongs to another user"
_REPLY_ERRORS = (redis.ResponseError, redis.AuthenticationError)
_ANSWERS = (redis.ResponseError, redis.BusyLoadingError)
_MAY_STILL_RUN = "a write was refused, but an earlier attempt of it may still take effect"
_USED = ("already used for another command", "STALESEQ")
_EMPTY = "EMPTY_RESPONSE"  # redis-py's option for a command that is not to be sent, with its value
_RAW = "NEVER_DECODE"  # and for one whose reply is no text
_CONNECTION_STATE = {
    "auth",
    "consistency",
    "discard",
    "exec",
    "hello",
    "multi",
    "reset",
    "select",
    "unwatch",
    "watch",
}

_Once = Sequence[Any]  # the words that number a write


class _Id:
    """A ONCE id. Forks share its last number, so a process that gets a dead ancestor's pid goes on where that ended."""

    def __init__(self) -> None:
        self.name = uuid.uuid4().hex
        self._last = memoryview(mmap.mmap(-1, 8)).cast("Q")

    def take_number(self) -> int:
        self._last[0] += 1
        return self._last[0]


# Ids with no write under way. A cluster remembers an id for good, so all clients of this process with the same nodes
# and user share theirs. They are kept by pid too, for a fork that passes Python by.
_idle_ids: dict[tuple[int, object], list[_Id]] = {}
_lock = threading.RLock()  # a signal handler may write too


def _start_child() -> None:
    global _lock
    _idle_ids.clear()
    _lock = threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_start_child)


class GaveUp(redis.RedisError):  # type: ignore[misc]
    """No node answered in time. A write has taken effect once or not at all."""


def _may_pass(error: Exception) -> bool:
    if isinstance(error, redis.AuthenticationError):
        return False
    # Newer releases of redis-py turn some prefixes into classes, and drop them from the text.
    kinds = (
        redis.ConnectionError,
        redis.TimeoutError,
        redis.exceptions.ClusterDownError,
        redis.exceptions.TryAgainError,
    )
    return isinstance(error, kinds) or str(error).startswith(_PASSING)


def _turns_user_away(error: Exception) -> bool:
    kinds = (redis.AuthenticationError, redis.exceptions.NoPermissionError)
    return isinstance(error, kinds) or str(error).startswith("WRONGPASS")


def _uses_no_number(error: Exception) -> bool:
    kinds = (redis.exceptions.NoScriptError, getattr(redis.exceptions, "OutOfMemoryError", ()))
    return isinstance(error, kinds) or str(error).startswith("OOM") or _turns_user_away(error)


@contextmanager
def _in_doubt() -> Iterator[None]:
    """Around the retry of a write that has run, where an error about its user would pass for proof that it has not."""
    try:
        yield
    except _REPLY_ERRORS as error:
        if _turns_user_away(error):
            raise GaveUp("this user was turned away while a write was retried") from error
        raise


def _text(word: Any) -> str:
    return word.decode(errors="replace") if isinstance(word, bytes) else str(word)


def _words(args: Sequence[Any]) -> list[Any]:
    """redis-py passes a subcommand within the first argument."""
    return [*_text(args[0]).split(), *args[1:]]


def _refuse_connection_state(words: list[Any]) -> None:
    if words[0].lower() in _CONNECTION_STATE:
        raise redis.DataError(f"{words[0]} would not follow the client to another node; use options or pipeline()")


def _decode(reply: Any, encoder: Any) -> Any:
    if isinstance(reply, dict):
        return {_decode(key, encoder): _decode(value, encoder) for key, value in reply.items()}
    if isinstance(reply, (list, set)):
        return type(reply)(_decode(item, encoder) for item in reply)
    return encoder.decode(reply)


def _send(node: Any, commands: list[list[Any]], **options: Any) -> list[Any]:
    pipeline = node.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command, **options)
    replies = list(pipeline.execute(raise_on_error=False))
    for reply in replies:
        if isinstance(reply, Exception):
            raise reply
    return replies


class _Node(redis.Redis):  # type: ignore[misc]
    """One node's replies as they come, with no retries. With the option `blocks`, it waits while the node lives."""

    def __init__(self, **options: Any):
        options["retry"] = redis.retry.Retry(redis.backoff.NoBackoff(), 0)
        super().__init__(**options)
        self.response_callbacks: dict[str, Any] = {}
        self._options = options
        for_probes = {"socket_timeout": _REPLY_SECONDS, "max_connections": None, "single_connection_client": False}
        self._prober = redis.Redis(**{**options, **for_probes})
        self.signs_of_life = 0  # given while a command was blocked

    def parse_response(self, connection: Any, command_name: Any, blocks: bool = False, **options: Any) -> Any:
        try:
            while blocks and not connection.can_read(timeout=_PROBE_SECONDS):
                with suppress(redis.ResponseError):  # a refusal is a sign of life too
                    self._prober.ping()
                self.signs_of_life += 1
        except BaseException:
            connection.disconnect()
            raise
        return super().parse_response(connection, command_name, **options)

    def anew(self) -> _Node:
        """The same node, on one new connection."""
        return _Node(**{**self._options, "single_connection_client": True})

    def call_script(self, attempt: Callable[[Any], Any]) -> Any:
        """On a connection of its own, where the node marks its errors. It returns one that only looks like those."""
        alone = self.anew()
        is_ordered = False
        try:
            with suppress(redis.ResponseError):  # from a node before release 0.6.0
                is_ordered = _text(alone.execute_command("CONSISTENCY", "ORDERED")) == "ORDERED"
            return attempt(alone)
        except _ANSWERS as error:
            if is_ordered and _may_pass(error) and not str(error).endswith(_NODES_MARK):
                return error
            raise
        finally:
            alone.disconnect()

    def disconnect(self) -> None:
        self.connection_pool.disconnect()
        self._prober.connection_pool.disconnect()


class Lockstep(redis.Redis):  # type: ignore[misc]
    """Has redis-py's commands, and is safe to share between threads. Further options go to `redis.Redis`.

    A failed command is retried on the next node for `patience` seconds. Reads reflect this client's earlier writes,
    also after it has moved.
    """

    def __init__(self, nodes: Sequence[str], patience: float = 30, **options: Any):
        options = {
            "socket_timeout": _REPLY_SECONDS,
            "socket_connect_timeout": 2,
            "socket_keepalive": True,
            "socket_keepalive_options": {getattr(socket, n): v for n, v in _KEEPALIVE.items() if hasattr(socket, n)},
            **options,
        }
        places = [{"host": host.strip("[]"), "port": int(port)} for host, port in (n.rsplit(":", 1) for n in nodes)]
        random.shuffle(places)
        super().__init__(**places[0], **options)
        self._nodes = [_Node(**place, **options) for place in places]
        self._make_another = partial(Lockstep, nodes, patience, **options)
        self._patience = patience
        self._current = 0
        self._moves = 0  # counts the times that this client may have seen more than the current node has applied
        self._moves_caught_up = 0
        self._flags: dict[str, set[str]] = {}
        self._cluster = (frozenset(nodes), options.get("username"))
        self._others_ids: set[str] = set()  # a credential provider does not tell which user it logs in as

    def execute_command(self, *args: Any, **options: Any) -> Any:
        return self._run(args, options, strict=False)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Transaction:
        """Always a transaction, so that it has one number."""
        return Transaction(self)

    def client(self) -> Lockstep:
        """One with connections of its own."""
        another = self._make_another()
        another._moves += 1  # it may start at a node that lacks this one's writes
        return another

    def once(self, key: str | bytes, until_ms: int) -> redis.Redis:
        """For one write or transaction that must run once for this key, whichever process sends it until that time."""
        return _Keyed(self, ("ONCE", "UNTIL", until_ms, key, 1))

    def close(self) -> None:
        super().close()
        for node in getattr(self, "_nodes", []):
            node.disconnect()

    def _run(self, args: Sequence[Any], options: dict[str, Any], strict: bool, given: _Once | None = None) -> Any:
        words = _words(args)
        _refuse_connection_state(words)
        if _EMPTY in options:
            return options[_EMPTY]
        flags = self._flags_of(words)
        blocks = "blocking" in flags
        sent = {**options, "blocks": blocks}
        name = words[1] if words[0].lower() == "strict" and len(words) > 1 else words[0]
        script = _text(name).lower().startswith(("eval", "fcall"))
        if "write" in flags:
            reply = self._write(lambda node, once: node.execute_command(*once, *words, **sent), blocks, script, given)
        else:
            read = partial(self._read, words=words, options=sent, strict=strict, reads_data="readonly" in flags)
            if blocks:
                reply = self._retry(read, blocks, script)
            else:
                reply = self._retry(self._patient_after_silence(read, sent), blocks, script)
        return self._convert(args[0], reply, options)

    def _patient_after_silence(self, read: Callable[[Any], Any], options: dict[str, Any]) -> Callable[[Any], Any]:
        """A read can take any time. But a used connection may be dead by itself, so only a new one is waited on."""

        def attempt(node: Any) -> Any:
            is_used = any(node is each for each in self._nodes)
            chosen = node.anew() if options["blocks"] and is_used else node
            try:
                return read(chosen)
            except redis.TimeoutError:
                options["blocks"] = True
                raise
            finally:
                if chosen is not node:
                    chosen.disconnect()

        return attempt

    def _read(
        self,
        node: Any,
        words: list[Any],
        options: dict[str, Any],
        strict: bool,
        reads_data: bool,
    ) -> Any:
        moves = self._moves
        if not strict and moves == self._moves_caught_up:
            return node.execute_command(*words, **options)
        reply = node.execute_command("STRICT", *(words[1:] if words[0].lower() == "strict" else words), **options)
        if reads_data and node is self._nodes[self._current]:
            self._moves_caught_up = moves
        return reply

    def _convert(self, name: str, reply: Any, options: dict[str, Any]) -> Any:
        convert = self.response_callbacks.get(name)
        if convert is None or isinstance(reply, Exception):
            return reply
        return convert(
            reply,
            **{key: value for key, value in options.items() if key not in ("keys", _RAW)},
        )

    def _flags_of(self, words: list[Any]) -> set[str]:
        if not self._flags:
            table = self._retry(lambda node: node.execute_command("COMMAND"))
            rows = [row for command in table for row in [command, *command[9]]]
            self._flags = {_text(row[0]): set(map(_text, row[2])) for row in rows}
        name = _text(words[0]).lower()
        if name == "strict" and len(words) > 1:
            return self._flags_of(words[1:])
        subcommand = f"{name}|{_text(words[1])[:32].lower()}" if len(words) > 1 else name
        return self._flags.get(subcommand, self._flags.get(name, {"write"}))  # it may be newer than the table

    def _write(
        self, send: Callable[[Any, _Once], Any], blocks: bool = False, script: bool = False, given: _Once | None = None
    ) -> Any:
        def attempt(once: _Once, node: Any) -> Any:
            sent.append(once)
            return send(node, once)

        sent: list[_Once] = []
        if given:  # its sender will use it again, so it is never withdrawn
            try:
                return self._retry(partial(attempt, given), blocks, script)
            except _REPLY_ERRORS as error:
                if len(sent) > 1 and _uses_no_number(error):
                    raise GaveUp(_MAY_STILL_RUN) from error
                raise
        while True:
            with self._number() as once:
                try:
                    return self._retry(partial(attempt, once), blocks, script)
                except _REPLY_ERRORS as error:
                    was_retried = sent.count(once) > 1
                    if not isinstance(error, redis.exceptions.NoPermissionError) or _OTHERS_ID not in str(error):
                        if not (was_retried and _uses_no_number(error)) or self._withdraw(once):
                            raise
                        with _in_doubt():
                            return self._retry(partial(attempt, once), blocks, script)
                    self._others_ids.add(once[1])
                    if was_retried:  # the first may have run, under the user of that time
                        raise GaveUp("the user was changed while a write was retried") from error

    def _withdraw(self, once: _Once) -> bool:
        """Some refusals leave a number free for an earlier attempt that is still on its way.

        This uses it up, and returns False if it had been.
        """
        for nothing in ([["MULTI"], [*once, "EXEC"]], [[*once, "EVAL", "return", 0]]):  # its user may lack either
            try:
                self._retry(partial(_send, commands=nothing))
                return True
            except _REPLY_ERRORS as error:
                if any(text in str(error) for text in _USED):
                    return False
                cause = error
        raise GaveUp(_MAY_STILL_RUN) from cause

    @contextmanager
    def _number(self) -> Iterator[_Once]:
        """An id has one write under way at a time, so a slow one never falls out of the server's window."""
        idle = _idle_ids.setdefault((os.getpid(), self._cluster), [])
        others = []
        try:
            while (taken := idle.pop()).name in self._others_ids:
                others.append(taken)
        except IndexError:
            taken = _Id()
        idle[:0] = others
        try:
            yield "ONCE", taken.name, taken.take_number()
        finally:
            idle.append(taken)

    def _retry(self, attempt: Callable[[Any], Any], blocks: bool = False, script: bool = False) -> Any:
        deadline = None
        pause = 0.005
        may_be_scripts_error = False
        while True:
            index = self._current
            node = self._nodes[index]
            signs_of_life = node.signs_of_life
            try:
                reply = node.call_script(attempt) if may_be_scripts_error else attempt(node)
                break
            except redis.RedisError as error:
                if not _may_pass(error):
                    raise
                may_be_scripts_error |= script and isinstance(error, _ANSWERS)
                if deadline is None or (blocks and node.signs_of_life > signs_of_life):
                    deadline = time.monotonic() + self._patience
                if time.monotonic() >= deadline:
                    raise GaveUp(f"no node answered within {self._patience} s") from error
                with _lock:
                    if index == self._current:
                        self._moves += 1
                        self._current = (index + 1) % len(self._nodes)
            finally:
                with _lock:
                    self._moves += index != self._current
            time.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 0.25)
        if isinstance(reply, Exception):
            raise reply
        return reply


class _Keyed(redis.Redis):  # type: ignore[misc]
    """A client's commands, with the same number for every write."""

    def __init__(self, client: Lockstep, once: _Once):
        super().__init__(connection_pool=client.connection_pool)
        self._client = client
        self._once = once

    def execute_command(self, *args: Any, **options: Any) -> Any:
        is_setup = _words(args)[0].lower() in ("script", "function")  # as when a registered script is first called
        return self._client._run(args, options, strict=False, given=None if is_setup else self._once)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Transaction:
        return Transaction(self._client, self._once)


class Transaction(redis.client.Pipeline):  # type: ignore[misc]
    """Used as redis-py's Pipeline is. It holds no connection: its watches go with it to whichever node runs it."""

    def __init__(self, client: Lockstep, once: _Once | None = None):
        self._client = client
        self._once = once
        super().__init__(client.connection_pool, client.response_callbacks, True, None)
        self.reset()

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Transaction:
        return self._client.pipeline()

    def reset(self) -> None:
        self._watches: list[list[Any]] = []
        self.watching = False
        self.command_stack: list[tuple[Sequence[Any], dict[str, Any]]] = []
        self.explicit_transaction = False
        self.scripts: set[Any] = set()  # a registered script adds itself

    def discard(self) -> None:
        self.reset()

    def watch(self, *names: Any) -> bool:
        if self._once:
            raise redis.DataError("a discarded transaction would use up its key, so check and write in a script")
        point = self._client._retry(lambda node: _send(node, [["LOCKSTEP", "WATCH", *names], ["UNWATCH"]]))[0]
        self._watches.append(["LOCKSTEP", "REWATCH", point, *names])
        self.watching = True
        return True

    def unwatch(self) -> bool:
        self._watches = []
        self.watching = False
        return True

    def multi(self) -> None:
        self.explicit_transaction = True

    def execute_command(self, *args: Any, **options: Any) -> Any:
        if self.watching and not self.explicit_transaction:
            return self.immediate_execute_command(*args, **options)
        return self.pipeline_execute_command(*args, **options)

    def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
        # Strict, since a change from before the watch would go unnoticed if a lagging node hid it.
        return self._client._run(args, options, strict=True)

    def pipeline_execute_command(self, *args: Any, **options: Any) -> Transaction:
        _refuse_connection_state(_words(args))
        self.command_stack.append((args, options))
        return self

    def execute(self, raise_on_error: bool = True) -> list[Any]:
        watches, queued = self._watches, self.command_stack
        commands = [self._with_source(_words(args)) for args, options in queued if _EMPTY not in options]
        raw = {_RAW: True} if any(_RAW in options for _, options in queued) else {}
        self.reset()
        replies = self._client._write(
            lambda node, once: _send(node, [*watches, ["MULTI"], *commands, [*once, "EXEC"]], **raw), given=self._once
        )[-1]
        if replies is None:
            raise redis.WatchError("Watched variable changed.")
        errors = [reply for reply in replies if isinstance(reply, Exception)]
        if errors and raise_on_error:
            raise errors[0]
        if raw:
            encoder = self.connection_pool.get_encoder()
            sent = (options for _, options in queued if _EMPTY not in options)
            replies = [reply if _RAW in options else _decode(reply, encoder) for reply, options in zip(replies, sent)]
        rest = iter(replies)
        return [
            options[_EMPTY] if _EMPTY in options else self._client._convert(args[0], next(rest), options)
            for args, options in queued
        ]

    def _with_source(self, words: list[Any]) -> list[Any]:
        """A script that is not loaded would fail alone, and the rest of its transaction would run."""
        for script in self.scripts:
            if words[:2] == ["EVALSHA", script.sha]:
                return ["EVAL", script.script, *words[2:]]
        return words
