"""Faults of one member's disk, network and name server, which touch no other process."""

from pathlib import Path

from .cluster import Member
from .process import build_library


def give_faults(member: Member, **faults: object) -> Path:
    """For its next start. Returns the trigger: a file to be made when the faults marked * are to begin.

    access_us        is added to each blocking read and write of a file
    fsync_us         is added to each sync of a directory
    disk_bytes       is all that a directory holds
    reads_fail_us  * for so long, from the next read on
    one_read_fails * the next small read of its data, with this errno. That removes the trigger
    append_hangs   * the next small append to the log never ends, while later ones do
    send_mb_per_s    is the speed at which it sends long messages
    divert_PORT      takes its calls to PORT
    lost_name      * cannot be looked up, which takes 30 s to find out. Other names in .test are 127.0.0.1
    """
    directory = member.directory.parent
    faults.update(trigger=directory / "trigger", ld_preload=build_library("faulty_machine", directory))
    member.command[:0] = ["env", *(f"{name.upper()}={value}" for name, value in faults.items())]
    return directory / "trigger"
