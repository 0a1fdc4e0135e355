"""Blocking pops across real nodes."""

from harness import wait_until


def block(cluster, node):
    def blocked():
        return int(observer.info("clients")["blocked_clients"])

    with cluster.client(node) as observer:
        before = blocked()
        waiter = cluster.client(node)
        waiter.send("BLPOP", "q", 0)
        wait_until(lambda: blocked() > before, "the pop to block")
    return waiter


def test_waiters_are_served_oldest_first(cluster):
    waiters = [block(cluster, index * 2 % 3) for index in range(30)]
    cluster.client(1)("RPUSH", "q", *range(30))
    assert [int(waiter.read()[1]) for waiter in waiters] == list(range(30))


def test_hundreds_of_workers_wait_on_the_same_hundreds_of_queues(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    queues = [f"queue:{number}" for number in range(400)]
    workers = [cluster.client() for _ in queues]
    for worker in workers:
        worker.send("BRPOP", *queues, 0)
    client = cluster.client()
    wait_until(lambda: client.info("clients")["blocked_clients"] == "400", "all to block")
    client("RPUSH", queues[-1], *range(400))
    assert sorted(int(worker.read()[1]) for worker in workers) == list(range(400))


def test_dead_and_paused_waiters_swallow_nothing(cluster):
    on_dead_node, on_paused_node, gone, alive = (block(cluster, node) for node in [0, 1, 2, 2])
    cluster.nodes[0].kill()
    cluster.nodes[1].pause()
    gone.close()
    on_paused_node.close()
    client = cluster.client(2)
    wait_until(lambda: client.info("clients")["blocked_clients"] == "1")
    client("RPUSH", "q", "first", "second")
    assert alive.read() == [b"q", b"first"]
    cluster.nodes[1].resume()
    wait_until(lambda: cluster.client(1)("WAIT", 1, 0))
    assert client("STRICT", "LRANGE", "q", 0, -1) == [b"second"]
    on_dead_node.close()


def test_a_stopping_node_closes_its_waiters_and_they_take_nothing(cluster):
    waiter = block(cluster, 0)
    cluster.nodes[0].stop()
    assert waiter.socket.recv(100) == b""
    assert cluster.client(1).pipeline([("RPUSH", "q", "job"), ("BLPOP", "q", 1)]) == [1, [b"q", b"job"]]
