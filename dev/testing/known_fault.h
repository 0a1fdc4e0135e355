// For the test of a bug that is still open (README.md, "Known issues").
#pragma once

#include <gtest/gtest.h>

// Ends the test. It is skipped while the fault shows, and fails once it does not, so that the mark cannot outlive its
// bug.
#define EXPECT_KNOWN_FAULT(shows, description)                                                \
  do {                                                                                        \
    if (shows) GTEST_SKIP() << "known fault: " << (description);                              \
    FAIL() << "this fault no longer shows, so make this an ordinary test: " << (description); \
  } while (false)
