"""Tests of fixed bugs that are too slow, or depend too much on time, for `make test`."""
