#!/usr/bin/env python3
"""Times `export --follow` into Valkey, and `changes` beside it, under the game's writes. Example:

  tools/following.py --dir data/following --cores 0-23 --node-cores 4 --memory-mb 4096

Followers that keep up end within a second or so of the load. The game's data is then checked in Valkey.
"""

import argparse
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import replace

from rig.measure import prepare
from rig.member import Member
from rig.options import add_machine_flags, run_main, setup_from
from rig.systems import HOST, Deployment, RigError, await_reply, send, valkey_command

FOLLOWER_CORES = 6
LAST_KEY = "following:last"


def seconds_until_printed(member: Member, text: str, since: float) -> float:
    while text not in member.log.read_text(errors="replace"):
        if death := member.death():
            raise RigError(death)
        time.sleep(0.02)
    return time.monotonic() - since


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_machine_flags(parser)
    parser.add_argument("--players", default="1000000")
    parser.add_argument("--rate", default="50000", help="writes a second")
    parser.add_argument("--seconds", default="30")
    options = parser.parse_args()
    setup = replace(setup_from(options), nodes=1, cores=options.cores[FOLLOWER_CORES:])
    directory, port = setup.directory / "followers", setup.port + 10
    shutil.rmtree(directory, ignore_errors=True)

    with Deployment(setup) as deployment, ExitStack() as cleanup:

        def start(name: str, *command: object) -> Member:
            member = Member(directory / name, list(map(str, command)), options.cores[:FOLLOWER_CORES], 0)
            cleanup.callback(member.close)
            member.start()
            return member

        prepare(deployment, "load", ["--players", options.players], quiet=True)
        start("valkey", *valkey_command(), "--bind", HOST, "--port", port)
        await_reply(f"{HOST}:{port}", "PING", "PONG", deployment.check_alive)
        flags = ["--log", ",".join(deployment.replica_addresses), "--dir", directory / "copies"]
        began = time.monotonic()
        export = start("export", setup.binary, "export", *flags, "--to", f"{HOST}:{port}", "--follow")
        print(f"first copy {seconds_until_printed(export, 'following', began):.1f} s", flush=True)
        changes = start(
            "changes",
            "bash",
            "-c",
            f'exec "$@" > >(grep --line-buffered -F {LAST_KEY})',
            "-",
            setup.binary,
            "changes",
            *flags,
        )
        seconds_until_printed(changes, "printing", began)

        for member in (export, changes):
            member.meter.sample(member.pid)
        load = f"--write-share 1 --multiplexed --rate {options.rate} --seconds {options.seconds} --warm-up 0"
        prepare(deployment, "run", f"{load} --verify nothing --no-digests".split(), quiet=True)
        for member in (export, changes):
            member.meter.sample(member.pid)
            print(member.usage())
        began = time.monotonic()
        send(setup.port, f"INCR {LAST_KEY}")
        export.signal(signal.SIGINT)
        print(f"changes ends {seconds_until_printed(changes, LAST_KEY, began):.1f} s after the load")
        print(f"export ends within {seconds_until_printed(export, 'has every write', began):.1f} s", flush=True)
        checked = subprocess.run([setup.bench, "bench", "verify", "--nodes", f"{HOST}:{port}"], capture_output=True)
    print((checked.stdout or checked.stderr).decode(errors="replace"), end="")
    return checked.returncode


if __name__ == "__main__":
    run_main(main)
