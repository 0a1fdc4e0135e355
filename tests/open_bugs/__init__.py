"""Tests of bugs that are still open. Each states the right behaviour, and is expected to fail."""

from typing import Any, Callable

import pytest

Test = Callable[..., Any]


class BugShows(Exception):
    """The only failure that is expected. Any other means that the test did not get as far as its bug."""


def expect(is_right: object, seen: object) -> None:
    print(seen)
    if not is_right:
        raise BugShows(seen)


def open_bug(description: str, *, steady: bool = False, rare: bool = False) -> Callable[[Test], Test]:
    """A `steady` test is quick and light, and shows its bug on any machine under any load, so `make test` runs it.

    A test that passes counts as failed, so that the mark cannot outlive its bug, unless that bug is `rare`.
    """

    def mark(test: Test) -> Test:
        test = pytest.mark.xfail(reason=description, raises=BugShows, strict=not rare)(test)
        return test if steady else pytest.mark.unsteady(test)

    return mark
