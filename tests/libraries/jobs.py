"""An application for Celery and RQ, whose only job makes a file. `python -m jobs FRAMEWORK FILE` queues that job.

The environment gives the QUEUE, and the PORTS: one plain port, or several sentinels.
"""

import os
import sys
from pathlib import Path

import celery
import rq
from rq.cli.helpers import get_redis_from_config

QUEUES = [os.environ["QUEUE"]]
PORTS = [int(port) for port in os.environ["PORTS"].split()]

# The names in capitals are RQ's settings.
if len(PORTS) == 1:
    REDIS_URL = f"redis://127.0.0.1:{PORTS[0]}"
    app = celery.Celery(broker=REDIS_URL)
else:
    SENTINEL = {"INSTANCES": [("127.0.0.1", port) for port in PORTS], "MASTER_NAME": "lockstep"}
    app = celery.Celery(broker=";".join(f"sentinel://127.0.0.1:{port}" for port in PORTS))
    app.conf.broker_transport_options = {"master_name": "lockstep"}
app.conf.task_default_queue = QUEUES[0]
# With subscriptions, a worker may notice their close first, and never look at what became of its blocking pop.
app.conf.worker_enable_remote_control = False


def make_file(path: str) -> None:
    Path(path).touch()


task = app.task(make_file, name="make_file")

if __name__ == "__main__":
    if sys.argv[1] == "celery":
        task.delay(sys.argv[2])
    else:
        rq.Queue(QUEUES[0], connection=get_redis_from_config(globals())).enqueue("jobs.make_file", sys.argv[2])
