"""Real client libraries through faults, on Lockstep and on Valkey. README.md beside this file says how to run them."""
