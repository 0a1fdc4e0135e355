"""Random draws are fair, whatever their results cost."""

import math

from harness import Client, Cluster


def assert_fair(wins: int, draws: int, chance: float) -> None:
    assert abs(wins - draws * chance) < 6 * math.sqrt(draws * chance * (1 - chance))


def test_a_win_that_bounces_stands(cluster: Cluster) -> None:
    script = "if math.random() >= 0.02 then return 0 end for i = 1, 50 do redis.call('INCR', i) end return 1"
    client = cluster.client()
    wins = sum(client("EVAL", script, 0) for _ in range(4000))
    assert_fair(wins, 4000, 0.02)
    assert int(client("GET", 50)) == wins
    cluster.agreed_digest()


def test_a_large_field_is_drawn_as_often_as_a_small_one(client: Client) -> None:
    client("HSET", "hash", "large", "v" * 100_000, *range(18))
    assert_fair(sum(client("HRANDFIELD", "hash", 1, "WITHVALUES")[0] == b"large" for _ in range(2000)), 2000, 0.1)
