"""The faults. Each begins on a whole cluster and may leave it broken; `strike` heals it and waits for recovery."""

import asyncio
import random
import re
import shutil
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from harness import lockstep, wait_until
from harness.traces import make_secret, traces

from .connection import ask_anew
from .events import Span, now
from .testbed import Member, Testbed

# Long enough to show what happens after the 2 seconds that reads are allowed.
HOLD_S = 3.0


class Faults:
    def __init__(self, bed: Testbed, seed: int):
        self._bed = bed
        self._chance = random.Random(seed)
        self._copies: dict[Member, Path] = {}
        # A flipped bit may lie unnoticed. Until that disk is emptied, no other disk of its group is harmed.
        self._flawed: set[Member] = set()

    def _groups(self) -> list[list[Callable[[], None]]]:
        """All the faults, in groups of like ones."""
        groups: list[list[Callable[[], None]]] = [
            [self.kill_minority, self.pause_leader, self.flap_leaders],
            [self.pause_node, self.pause_past_retention, self.stutter],
            [self.kill_in_checkpoint, self.kill_node, self.stop_cleanly],
            [self.kill_donor, self.kill_receiver],
            [self.kill_majority, self.pause_majority, self.lose_log],
            [self.kill_everything],
            [self.replica_forgets, self.leader_forgets_beside_laggard],
            [self.node_forgets, self.nodes_forget_in_turn],
            [self.flip_node_bit, self.flip_replica_bit],
            [self.move_replica, self.former_replicas_return],
            [self.storm],
        ]
        if self._bed.network:
            groups += [[self.isolate_node, self.deafen_node, self.strand_with_leader, self.wake_isolated]]
            groups += [[self.isolate_leader, self.half_cut_leader, self.cut_node_from_leader]]
        return [*groups, [self.purge_through_kills]]

    def draw(self, every: bool) -> list[Callable[[], None]]:
        """Every fault, or one of each group, in a random order."""
        drawn = [fault for group in self._groups() for fault in (group if every else [self._chance.choice(group)])]
        return self._chance.sample(drawn, len(drawn))

    def strike(self, fault: Callable[[], None]) -> None:
        bed, start = self._bed, now()
        bed.fault = fault.__name__
        try:
            fault()
            bed.heal()
            bed.await_recovery()
            bed.await_votes()
        finally:
            bed.spans.append(Span("fault", start, now(), note=bed.fault))
        self._linger(0.6)

    def kill_minority(self) -> None:
        self._bed.kill(*self._replicas(len(self._bed.logs) // 2, with_leader=True))
        self._bed.await_recovery()
        self._linger(1)

    def pause_leader(self) -> None:
        self._bed.pause(self._bed.leader())
        self._bed.await_recovery()
        self._linger(HOLD_S)

    def flap_leaders(self) -> None:
        """Each leader stops for about as long as it takes to be replaced, and wakes in the middle of the election."""
        for _ in range(8):
            leader = self._bed.leader()
            self._bed.pause(leader)
            self._linger(0.5)
            self._bed.resume(leader)

    def pause_node(self) -> None:
        self._bed.pause(self._node())
        time.sleep(HOLD_S)

    def pause_past_retention(self) -> None:
        node = self._node()
        self._bed.pause(node)
        time.sleep(HOLD_S - 1)
        self._outrun(node)

    def stutter(self) -> None:
        """Pauses too short for anybody to give up on a member, which make messages late."""
        for _ in range(60):
            member = self._chance.choice(self._bed.members)
            self._bed.pause(member)
            self._linger(0.15)
            self._bed.resume(member)

    def kill_node(self) -> None:
        self._bed.kill(self._node())
        self._linger(HOLD_S)

    def stop_cleanly(self) -> None:
        for member in (self._bed.leader(), self._node()):
            assert member.stop() == 0, member.output()[-1500:]

    def kill_in_checkpoint(self) -> None:
        """As soon as a new table appears, which the manifest does not name yet."""
        node = self._node()
        store, give_up = node.directory / "store", now() + 20
        tables = set(store.glob("*.table"))
        while set(store.glob("*.table")) <= tables:
            assert now() < give_up, f"{node.name} makes no checkpoints"
            time.sleep(0.001)
        self._bed.kill(node)

    def kill_donor(self) -> None:
        self._bed.kill(self._begin_transfer()[0])
        self._linger(1)

    def kill_receiver(self) -> None:
        self._bed.kill(self._begin_transfer()[1])

    def kill_majority(self) -> None:
        """One comes back intact, which makes a majority again."""
        lost = self._replicas(len(self._bed.logs) // 2 + 1)
        self._bed.kill(*lost)
        with self._bed.cut_off(self._bed.nodes):
            time.sleep(HOLD_S)
        self._bed.start(lost[0])
        self._bed.await_recovery()

    def pause_majority(self) -> None:
        for log in self._replicas(len(self._bed.logs) // 2 + 1):
            self._bed.pause(log)
        with self._bed.cut_off(self._bed.nodes):
            time.sleep(HOLD_S)

    def lose_log(self) -> None:
        """Every replica that has the last writes loses its disk, and an operator rebuilds the log."""
        bed = self._bed
        for node in self._flawed.intersection(bed.nodes):
            self._empty(node)
        bed.heal()
        bed.await_recovery()
        laggards = self._replicas(self._chance.randint(0, len(bed.logs) // 2))
        bed.kill(*laggards)
        bed.await_recovery()
        bed.kill(*bed.logs)
        for log in bed.logs:
            self._copies.pop(log, None)
            if log not in laggards:
                self._empty(log)
        with bed.cut_off(bed.nodes):
            bed.heal()
            time.sleep(HOLD_S)
        bed.rebuild()

    def kill_everything(self) -> None:
        members = self._bed.members
        self._bed.kill(*self._chance.sample(members, len(members)))
        for member in self._chance.sample(members, len(members)):
            self._linger(3 / len(members))
            self._bed.start(member)

    def replica_forgets(self) -> None:
        log = self._expendable(self._bed.logs)
        self._forget(log, self._copy(log))
        self._bed.await_recovery()
        self._bed.start(log)
        self._bed.await_votes("voting")

    def leader_forgets_beside_laggard(self) -> None:
        """The only running majority is a replica that has forgotten the last writes, and others that never had them."""
        bed, forgetful = self._bed, self._expendable(self._bed.logs, self._bed.leader())
        others = self._chance.sample([log for log in bed.logs if log is not forgetful], len(bed.logs) - 1)
        laggards, witnesses = others[: len(others) // 2], others[len(others) // 2 :]
        copy = self._copy(forgetful)
        for log in laggards:
            bed.pause(log)
        bed.await_recovery()
        time.sleep(0.5)
        bed.kill(forgetful, *witnesses, *laggards)
        self._forget(forgetful, copy)
        for log in (forgetful, *laggards):
            bed.start(log)
        time.sleep(HOLD_S)

    def node_forgets(self) -> None:
        node = self._expendable(self._bed.nodes)
        self._forget(node, self._copy(node))

    def nodes_forget_in_turn(self) -> None:
        """One has just caught up, and another is behind the log, when all are killed and a third loses its disk."""
        bed = self._bed
        for node in self._flawed.intersection(bed.nodes):
            self._empty(node)
        bed.heal()
        bed.await_recovery()
        returned, laggard, lost = self._chance.sample(bed.nodes, 3)
        self._forget(returned, self._copy(returned))
        bed.start(returned)
        bed.await_recovery()
        bed.pause(laggard)
        self._outrun(laggard)
        bed.kill(*bed.nodes)
        self._empty(lost)

    def flip_node_bit(self) -> None:
        """The digest reads all its data, so the node is likely to meet the damage."""
        node = self._expendable(self._bed.nodes)
        self._bed.kill(node)
        self._flip_bit(node)
        self._bed.start(node)
        self._bed.await_recovery()
        asyncio.run(ask_anew(node.address, self._bed.password, [("LOCKSTEP", "DIGEST")], 30))

    def flip_replica_bit(self) -> None:
        log = self._expendable(self._bed.logs)
        self._bed.kill(log)
        self._flip_bit(log)

    def move_replica(self) -> None:
        """A new replica takes the place of the leader or another, and the leader dies in between."""
        bed = self._bed
        bed.add_replica()
        bed.kill(bed.leader())
        bed.await_recovery()
        bed.heal()
        bed.await_votes()
        bed.remove_replica(self._expendable(bed.logs[:-1], bed.logs[0], bed.leader()))

    def former_replicas_return(self) -> None:
        """A majority of a former set runs again, on old or empty disks, while all of today's replicas are down."""
        bed = self._bed
        former = sorted(self._replicas(len(bed.logs) // 2 + 1), key=lambda log: log not in self._flawed)
        copies = [self._copy(log) for log in former]
        for log in former:
            bed.add_replica()
            bed.await_votes()
            bed.remove_replica(log)
        bed.await_recovery()
        restarted = self._chance.sample(bed.nodes, self._chance.randint(0, len(bed.nodes)))
        bed.kill(*bed.logs, *restarted)
        with ExitStack() as stack, bed.cut_off(bed.nodes):
            for log, copy in zip(former, copies):
                self._forget(log, copy)
                stack.callback(log.kill)
            for member in (*former, *restarted):
                member.start()  # with the list of replicas that it had
            time.sleep(HOLD_S)

    def isolate_node(self) -> None:
        node = self._node()
        self._bed.isolate([node])
        with self._bed.cut_off([node]):
            time.sleep(HOLD_S)

    def deafen_node(self) -> None:
        """Its writes still reach the log."""
        node = self._node()
        self._bed.drop(self._bed.members, [node])
        with self._bed.cut_off([node]):
            time.sleep(HOLD_S)

    def wake_isolated(self) -> None:
        """The node wakes to the last words of its peers, which are old by then, and to waiting clients."""
        node, leader = self._node(), self._bed.leader()
        self._bed.pause(leader)  # so that the node is owed an answer as it stops
        time.sleep(0.15)
        self._bed.pause(node)
        self._bed.resume(leader)
        time.sleep(0.15)
        self._bed.isolate([node])
        with self._bed.cut_off([node]):
            time.sleep(HOLD_S)
            self._bed.resume(node)
            time.sleep(1)

    def strand_with_leader(self) -> None:
        """Nodes that hear only each other and a deposed leader."""
        nodes = self._chance.sample(self._bed.nodes, self._chance.randint(1, len(self._bed.nodes) - 1))
        self._bed.isolate([*nodes, *self._replicas(len(self._bed.logs) // 2, with_leader=True)])
        with self._bed.cut_off(nodes):
            time.sleep(HOLD_S)

    def isolate_leader(self) -> None:
        self._bed.isolate([self._bed.leader()])
        self._bed.await_recovery()
        self._linger(HOLD_S)

    def half_cut_leader(self) -> None:
        ends = [[self._bed.leader()], self._bed.members]
        self._bed.drop(*self._chance.sample(ends, 2))
        self._bed.await_recovery()
        self._linger(HOLD_S)

    def cut_node_from_leader(self) -> None:
        pair = [self._node(), self._bed.leader()]
        self._bed.drop(pair, pair)
        time.sleep(1)
        self._bed.await_recovery()

    def storm(self) -> None:
        """Anything but harm to disks, to any number of members at once."""
        bed = self._bed
        for _ in range(14):
            member, other = self._chance.sample(bed.members, 2)
            action = self._chance.choice(["kill", "pause", "mend", "mend", "drop"])
            if action == "kill":
                bed.kill(member)
            elif action == "pause":
                bed.pause(member)
            elif action == "drop" and bed.network:
                bed.drop([member], self._chance.choice([[other], bed.members]))
            elif self._chance.random() < 0.5:
                bed.heal()
            self._linger(0.6)

    def purge_through_kills(self) -> None:
        """One purge is killed, and the next meets the restart of a node and of a replica. No file may keep a secret."""
        bed, secret = self._bed, make_secret().hex()
        story = [("SET", "email", secret), ("LOCKSTEP", "DIGEST"), ("DEL", "email")]  # the second makes a checkpoint

        def has_stored_and_deleted() -> bool:
            replies = asyncio.run(ask_anew(self._node().address, bed.password, story, 30))
            return bool(replies and replies[0] == "OK" and replies[2] == 1)

        wait_until(has_stored_and_deleted, "a secret to be deleted")
        with bed.purging() as tool:
            self._linger(2)
            tool.restart()
            for member in self._chance.sample([self._node(), self._chance.choice(bed.logs)], 2):
                self._linger(3)
                bed.kill(member)
                self._linger(1)
                bed.heal()
                bed.await_recovery()
            assert tool.wait(180) == 0, tool.output()
        left = traces((member.directory for member in bed.members), {"email": secret.encode()})
        assert not left, f"a purge has left {left}"

    def _linger(self, longest_s: float) -> None:
        time.sleep(self._chance.uniform(0, longest_s))

    def _node(self) -> Member:
        return self._chance.choice(self._bed.nodes)

    def _replicas(self, count: int, with_leader: bool = False) -> list[Member]:
        logs = self._chance.sample(self._bed.logs, len(self._bed.logs))
        if with_leader:
            logs.insert(0, logs.pop(logs.index(self._bed.leader())))
        return logs[:count]

    def _expendable(self, group: list[Member], *preferred: Member) -> Member:
        return self._chance.choice([member for member in group if member in self._flawed] or preferred or group)

    def _copy(self, member: Member) -> Path:
        """A copy of its disk: as it is now, or from an earlier fault."""
        if member not in self._copies or self._chance.random() < 0.5:
            copy = self._copies[member] = member.directory.with_suffix(".copy")
            shutil.rmtree(copy, ignore_errors=True)
            self._bed.pause(member)
            shutil.copytree(member.directory, copy)
            self._bed.resume(member)
            self._bed.await_recovery()
            self._linger(1)
        return self._copies[member]

    def _forget(self, member: Member, copy: Path) -> None:
        """Leaves it stopped, on the copy or on nothing."""
        self._empty(member, keep_copy=self._chance.random() < 0.6)
        if member in self._copies:
            shutil.copytree(copy, member.directory)

    def _empty(self, member: Member, keep_copy: bool = False) -> None:
        self._bed.kill(member)
        shutil.rmtree(member.directory)
        if not keep_copy:
            self._copies.pop(member, None)
            self._flawed.discard(member)

    def _flip_bit(self, member: Member) -> None:
        path = self._chance.choice(sorted(p for p in member.directory.rglob("*") if p.is_file() and p.stat().st_size))
        content = bytearray(path.read_bytes())
        at = self._chance.randrange(len(content.rstrip(b"\0")) or 1)
        content[at] ^= 1 << self._chance.randrange(8)
        path.write_bytes(content)
        self._flawed.add(member)
        member.ever_damaged = True
        print(f"flipped a bit of byte {at} in {path}", flush=True)

    def _outrun(self, absent: Member) -> None:
        """Writes until the log has been trimmed past where it ends now."""
        bed, end = self._bed, self._bed.status()["commit"]
        others = ",".join(node.address for node in bed.nodes if node is not absent)

        def trimmed() -> bool:
            ballast = ["--only", "custom", "--write", "SET ballast{any:100} {bytes:20000}", "--operations", 150]
            nodes = ["--nodes", others, "--password-file", self._bed.password_file]
            lockstep("bench", "run", *nodes, *ballast, "--verify", "nothing")
            return bool(bed.status()["first"] > end)

        wait_until(trimmed, "the log to be trimmed while a node is away")

    def _begin_transfer(self) -> tuple[Member, Member]:
        """Returns the donor and the receiver, a moment after one began to copy the other's data."""
        receiver = self._expendable(self._bed.nodes)
        self._empty(receiver)
        known = len(receiver.output())
        self._bed.start(receiver)
        fetching = wait_until(lambda: re.search(r"fetching the data from (\S+)", receiver.output()[known:]), "a fetch")
        self._linger(0.3)
        return next(node for node in self._bed.nodes if node.peer_address == fetching[1]), receiver
