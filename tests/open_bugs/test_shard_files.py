"""`import --flush` with a shard's file spares the other shards, also those that no import has written."""

import random
from binascii import crc_hqx

import pytest

from importing import import_keys

from . import expect, open_bug
from .clients import insist

SLOTS = 16384


def shards(count, slots_in_a_row=SLOTS // 2, tags=None):
    """The keys of two shards, which own runs of slots by turns."""
    both = [], []
    for number in range(count):
        tag = f"{random.Random(number % (tags or count)).getrandbits(64):x}"
        both[crc_hqx(tag.encode(), 0) % SLOTS // slots_in_a_row % 2].append(f"{{{tag}}}:{number}")
    return both


@open_bug("--flush with a file of Redis 7.2 deletes another program's shard if the slots do not show it", steady=True)
@pytest.mark.parametrize("case", ["tiny shard", "few hash tags", "scattered slots"])
def test_a_flush_spares_a_shard_that_another_program_wrote(make_cluster, tmp_path, case):
    cluster = make_cluster(logs=1, nodes=1)
    written, in_file = {
        "tiny shard": shards(10),
        "few hash tags": shards(2000, tags=24),
        "scattered slots": shards(600, slots_in_a_row=16),
    }[case]
    assert written and in_file
    insist(cluster.nodes[0], "MSET", *(word for key in written for word in (key, 1)))
    result = import_keys(cluster, tmp_path, in_file, "--flush")
    assert result.returncode == 0 or "other shards'" in result.stderr
    expect(insist(cluster.nodes[0], "EXISTS", *written) == len(written), "it is gone")
