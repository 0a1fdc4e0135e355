"""One node's result, short enough that a whole cluster's fit on a screen."""

from typing import Any

from .member import Usage


def latency(node: dict[str, Any]) -> str:
    """`node` is one of those in a report of the bench."""
    shape = "{} p50 {p50_ms:.1f} p99 {p99_ms:.1f} p99.9 {p999_ms:.0f}"
    tails = (shape.format(side, **node[side]) for side in ("reads", "writes"))
    return f"{'MISS' if node['misses'] else 'ok  '} {', '.join(tails)} ms, {node['failed']} failed"


def cost(usage: Usage, rate: float) -> str:
    """`rate` counts the operations of the node's own clients."""
    return (
        f"{usage.cores:.2f} cores ({usage.kernel_cores:.2f} kernel), {usage.cores / max(rate, 1) * 1e6:.1f} us an op, "
        f"disk {usage.read_mb_s:.0f}/{usage.written_mb_s:.0f} MB/s in/out, RSS {usage.peak_rss_mb:.0f} MB, "
        f"{usage.stolen:.1%} stolen"
    )
