"""A log leads this program to the very state to which it leads the previous release.

If not, something has changed what an operation does or is charged, and needs a new version: see machine/behaviour.h.
"""

import shutil

import pytest

from harness import PROGRAM, ROOT, lockstep, wait_until
from harness.releases import PREVIOUS, PREVIOUS_BEHAVIOUR, release, set_program
from recording import Recording
from test_formats import STORED, unpack


class Fields:
    def __init__(self, data):
        self.rest = data

    def raw(self, size):
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def varint(self):
        (byte,) = self.raw(1)
        return byte if byte < 128 else byte - 128 + (self.varint() << 7)

    def string(self):
        return self.raw(self.varint())


def checkpoint_in(directory):
    """See docs/formats. The id of a restored cluster is a hash of the whole checkpoint, with its members."""
    manifest = Fields((directory / "store/manifest").read_bytes())
    manifest.raw(8)
    fields = Fields(manifest.string())
    state = {"behaviour": fields.varint(), "cluster": fields.raw(8)}
    state |= {name: fields.varint() for name in ("position", "time", "operations")}
    state |= {"fingerprint": fields.raw(8), "audited to": fields.raw(8), "members": fields.string()}
    state["catalog"] = fields.string()
    state["spaces"] = [[fields.varint() for _ in range(3)] for _ in range(fields.varint())]
    if state["behaviour"] >= 2:
        state |= {"last sweep": fields.varint(), "units spent": fields.varint()}
    return state | {"bounces, links and watches": fields.rest}


def replayed(program, backup, scratch, *flags):
    lockstep("restore", "--from", backup, "--dir", scratch / "replayed", *flags, check=True, program=program)
    state = checkpoint_in(scratch / "replayed")
    shutil.rmtree(scratch / "replayed")
    return state


@pytest.mark.parametrize("version", STORED)
def test_a_stored_log_gives_the_same_checkpoint(version, tmp_path):
    backup = unpack(ROOT / f"tests/samples/{version}.tar.xz", tmp_path) / "backup"
    assert replayed(PROGRAM, backup, tmp_path) == replayed(release(PREVIOUS), backup, tmp_path)


def test_a_fresh_log_gives_the_same_state_in_a_restore_and_on_a_node(make_cluster, tmp_path):
    previous = release(PREVIOUS)
    cluster = make_cluster(form=False, logs=1, nodes=2, node_flags=["--memory", "1gb"])
    set_program(previous, *cluster.members)
    cluster.form()
    backup = tmp_path / "backup"
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True, program=previous)
    recording = Recording(previous, cluster)
    ends = {}
    for stage in recording.stages:
        stage()
        ends[stage.__name__] = recording.client("LOCKSTEP", "POSITION")
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True, program=previous)

    def differences(*flags, memory="256mb"):
        theirs = replayed(previous, backup, tmp_path, *flags)
        ours = replayed(PROGRAM, backup, tmp_path, *flags, "--memory", memory)
        assert theirs["behaviour"] == PREVIOUS_BEHAVIOUR
        return {name: (ours[name], theirs[name]) for name in theirs if ours[name] != theirs[name]}

    # The fingerprint and the units are sums, so only a failure is worth tracing to its stage.
    if differences():
        for stage, position in ends.items():
            assert differences("--position", position) == {}, f"first in the stage {stage}"
        pytest.fail("the checkpoints differ after the last stage")
    assert differences(memory="32mb") == {}, "with most records cold"

    # A node applies the log from its start, and the others then audit its records. They are away meanwhile, or it would
    # copy one of them if it found the replay slow.
    others = list(cluster.nodes)
    for other in others:
        other.stop()
    node = cluster.add_node()
    node.start()
    node.wait_for("serving", 120)
    for other in others:
        other.start()
    for other in others:
        other.wait_for()
    client = node.client()

    def audits():
        client("INCR", "audited")
        return int(client.info("lockstep")["audits_agreed"])

    earlier = audits() + 1  # one may be under way
    wait_until(lambda: audits() > earlier, "an audit", seconds=90)
    cluster.agreed_digest()
    for each in cluster.nodes:
        figures = each.client().info("lockstep")
        assert (figures["snapshots_installed"], figures["repairs"]) == ("0", "0")
        assert figures["behaviour_version"] == str(PREVIOUS_BEHAVIOUR)
