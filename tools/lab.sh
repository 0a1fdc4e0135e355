#!/bin/bash
# Each call makes the next of the trials in $1, on data that they share.
n=$(cat /tmp/lab-count 2>/dev/null || echo 1); echo $((n + 1)) > /tmp/lab-count
read -r row seconds turn detail spec connections < <(sed -n ${n}p "$1")
[ -n "$row" ] || exit 0
LAB_DETAIL=$detail tools/lab.py $turn $seconds "$spec" tools/headline.py --binary build/lockstep --dir /var/tmp/lab-data \
  --tmpfs /dev/shm/lab-data --cores 0-31 twelve --verify-sample 500 --rows $row --warm-up 20 --seconds $seconds \
  --bench-args "--connections ${connections:-128}"
