"""Random commands, and what it means for Lockstep's reply to agree with Redis's."""

from .agreement import Comparison, has_one_reply, watch_agrees
from .generator import Damaged, Generator
from .templates import LEFT_OUT, TEMPLATES, TEMPLATES_OF_REDIS_8, TEMPLATES_OF_VALKEY

__all__ = [
    "LEFT_OUT",
    "TEMPLATES",
    "TEMPLATES_OF_REDIS_8",
    "TEMPLATES_OF_VALKEY",
    "Comparison",
    "Damaged",
    "Generator",
    "has_one_reply",
    "watch_agrees",
]
