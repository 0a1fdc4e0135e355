"""Expands the templates into commands, a few of them broken on purpose."""

import random
import re
from typing import Callable, Iterator, Mapping, Sequence

from .templates import TEMPLATES

Command = list[str]
Expand = Callable[["Generator"], Command]

_EXTREMES = ["9223372036854775807", "-9223372036854775808", "9223372036854775808", "-9223372036854775807"]
_JUNK = ["", "x", "-1", "0", "1.5", " 1", "01", "nan", "1e400", "(", "nx", "COUNT"]
YEAR_2100 = 4102444800
# A sketch's bytes and the order by name of unequal scores are not defined, so those keys stay in their families.
_MIXED = ["string", "hash", "list", "set", "zset", "stream"]
# Never damaged: first those that might then block or depend on chance or the clock, then those whose checks
# come in another order in Redis 7.0, 7.2 and Valkey.
_FRAGILE = re.compile(
    r"B[LRZ]|XREAD|.*SCAN|.*RAND|SPOP|X.*CLAIM|XPENDING|SORT"
    r"|BITCOUNT|BITPOS|GEORADIUSBYMEMBER|ZRANK|ZREVRANK|ZINCRBY|XSETID"
)

POOLS: dict[str, Sequence[object]] = {
    "integer": [*range(-3, 12), 127, 128, 255, -128, 2**31, *_EXTREMES],
    "index": [*range(-6, 7), *range(-2, 3), 40, -40, 300, -300, 5000],
    "count": [0, 1, 1, 2, 3, 5, 20, 200],
    "length": [0, 3, 10, 50, 300, 300, 1000],
    "real": ["1", "-2.5", "0.1", "3e3", "1e-5", "inf", "0x10", "1e18", "-0"],
    "score": [*range(-3, 6), "1.5", "-0.25", "inf", "-inf", "+inf", "1e3", "4503599627370497"],
    "bound": [*range(-2, 5), "(0", "(1", "(1.5", "(3", "-inf", "-inf", "+inf", "+inf", "(inf"],
    "edge": ["-", "-", "+", "+", "[a", "(a", "[c", "(m2", "[m5", "[", "(1"],
    "seconds": [10000, 20000, 30000, 0, -1],
    "millis": [40000000, 50000000, 0, -5],
    "unixtime": [YEAR_2100, YEAR_2100 + 100, YEAR_2100 + 200, 0],
    "unixmillis": [YEAR_2100 * 1000, YEAR_2100 * 1000 + 100499, YEAR_2100 * 1000 + 100500, -1],
    "database": [0, 1, 1, 16],
    "pattern": ["*", "*1", "s*", "?", "[a-l]*[12]", "[^s]*", "m?", "*\\:*", "m*1*", "[", "*[1-"],
    "type": ["string", "hash", "LIST", "zset", "stream"],
    "by": ["nosort", "string:*", "hash:*->a", "hash:1->*"],
    "side": ["LEFT", "RIGHT"],
    "bit": [0, 1, 1],
    "offset": [*range(20), 63, 64, 100, 1000],
    "place": [0, 1, 7, 8, 13, 100, "#0", "#1", "#3"],
    "width": ["u1", "i1", "u4", "i5", "u8", "i8", "i16", "u31", "i33", "u63", "i63"],
    "overflow": ["WRAP", "SAT", "FAIL"],
    "distance": [0, 1, 50, 300, 900, 3000],
    "unit": ["km", "km", "KM", "mi", "m", "ft"],
    "group": ["g1", "g1", "g2"],
    "name": ["ann", "bob", "cy"],
    "idle": [0, 0, 0, 100000000],
    "digest": ["1982e3a7bb241055", "65cd25028f98f158", "65CD25028F98F158", "f00"],  # of 0 and 1
    "fresh": [">"],
}


class Damaged(list[str]):
    """A command that was broken on purpose."""


def _parse(tokens: Iterator[str]) -> Expand:
    """Up to the closing bracket or the end."""
    choices: list[list[Expand]] = [[]]
    for token in tokens:
        if token in "]>})":
            break
        if token == "|":
            choices.append([])
        else:
            choices[-1].append(_group(token, _parse(tokens)) if token in "[<{(" else _word(token))
    return lambda generator: [word for part in generator.random.choice(choices) for word in part(generator)]


def _word(token: str) -> Expand:
    return lambda generator: [generator.draw(token)]


def _group(bracket: str, inner: Expand) -> Expand:
    def expand(generator: "Generator") -> Command:
        times = 1
        if bracket == "[":
            times = int(generator.random.random() < 0.35)
        elif bracket in "{(":
            times = generator.repeats()
        words = [word for _ in range(times) for word in inner(generator)]
        return [str(times), *words] if bracket == "(" else words

    return expand


def _compile(templates: str) -> list[Expand]:
    lines = [line for line in re.split(r"[;\n]", templates) if line.strip()]
    return [_parse(iter(re.findall(r"[][<>{}()|]|[^][<>{}()|\s]+", line))) for line in lines]


class Generator:
    """With `large`, collections outgrow a single record."""

    def __init__(self, seed: int, large: bool, templates: Mapping[str, str] = TEMPLATES):
        self.random = random.Random(seed)
        self._large = large
        self._templates = {family: _compile(text) for family, text in templates.items()}
        self._family = ""
        self._stream_ms = 1

    def command(self, family: str) -> Command:
        self._family = family
        command = self.random.choice(self._templates[family])(self)
        # Valkey refuses NX behind IFEQ, and Redis does not.
        is_fragile = _FRAGILE.match(command[0]) or (command[0] == "SET" and "".join(command[3:4]).startswith("IF"))
        if self.random.random() < 0.06 and len(command) > 2 and family != "lexicon" and not is_fragile:
            command = Damaged(command)
            self._damage(command)
        return command

    def repeats(self) -> int:
        if self._large and self.random.random() < 0.2:
            return self.random.randrange(50, 400)
        return self.random.choice([1, 1, 2, 2, 3, 5])

    def draw(self, word: str) -> str:
        if word in POOLS:
            return str(self.random.choice(POOLS[word]))
        if word in ("key", "any", "list", "set", "zset"):
            return self._key(word)
        if word in ("id", "limit", "newid", "lastid"):
            return self._stream_id(word)
        if word in ("longitude", "latitude"):
            return f"{self.random.uniform(5, 25) + (35 if word == 'latitude' else 0):.6f}"
        if word == "unique":
            return str(self.random.getrandbits(40))
        if word == "member" and self._large and self.random.random() < 0.8:
            return f"m{self.random.randrange(700)}"
        if word == "value" and self.random.random() < 0.2:
            letters = "ab\r\né" if self._family == "list" else "ab\0\r\né"  # Redis's SORT stops at a zero byte
            return "".join(self.random.choices(letters, k=self.random.randrange(300 if self._large else 20)))
        if word in ("member", "value"):
            return self.random.choice(["a", "b", "c", "m1", "m2", "1", "2", "3", "10", "-7", "2.5", ""])
        return word

    def _key(self, word: str) -> str:
        family = {"key": self._family, "any": self.random.choice(_MIXED)}.get(word, word)
        if family == "bitmap":
            family = "string"
        if family in _MIXED and self.random.random() < 0.03:
            family = self.random.choice(_MIXED)
        return f"{family}:{self.random.randint(1, 3)}"

    def _stream_id(self, word: str) -> str:
        if word == "lastid":
            self._stream_ms += 1
            return str(self._stream_ms)
        if word == "newid":
            self._stream_ms += self.random.choice([0, 1])
            return f"{self._stream_ms}{self.random.choice(['', '-1', '-*', '-*'])}"
        near = f"{max(self._stream_ms - int(self.random.expovariate(0.1)), 0)}{self.random.choice(['', '-0', '-1'])}"
        return self.random.choice([near, near, "-", "+", f"({near}"]) if word == "limit" else near

    def _damage(self, command: Command) -> None:
        place = self.random.randrange(2, len(command))
        action = self.random.choice(["drop", "replace", "add"])
        command[place : place + (action != "add")] = [] if action == "drop" else [self.random.choice(_JUNK)]
