#!/bin/bash
# EXPERIMENT: one step of a sitting for each call.
H="tools/headline.py --binary build/dev/lockstep --dir data --cores 0-31 twelve --verify-sample 5000"
if [ "$1" = build ]; then
  make packages >/dev/null 2>&1; cmake --preset dev -DCMAKE_CXX_COMPILER_LAUNCHER= | tail -3; ninja -C build/dev lockstep | tail -8; [ -x build/dev/lockstep ] || exit 1
  which perf || apt-get install -qy linux-perf >/dev/null
  (cp -r ../shared/floor floor; make -s -j2 -C floor node driver) &
  $H --rows p10 --warm-up 1 --seconds 2; wait; exit
fi
echo >> runs; n=$(wc -l < runs)
if grep -q AMD /proc/cpuinfo; then OVER=p80 EDGE=p48; else OVER=p110 EDGE=p66; fi
kernel() { perf report -i $1 --no-children -g none --sort sym -q 2>/dev/null | grep '\[k\]' | head -$2 | awk '{sub("%","",$1); printf "%s=%.1f ", substr($3,1,22), $1}'; echo; }
parts() { perf report -i $1 --children -g none --sort sym -q 2>/dev/null | grep -E ' (try_to_wake_up|__x64_sys_(sendto|recvfrom|epoll_wait|epoll_ctl|write|timerfd_settime|futex)|__do_sys_io_uring_enter|tcp_sendmsg|tcp_v4_rcv|sock_def_readable|tcp_recvmsg|schedule|do_syscall_64|io_submit_sqes|task_work_run|io_run_local_work|virtio_queue_rqs|asm_common_interrupt|asm_sysvec.*)$' | awk '{printf "%s=%.1f ", $4, $1}'; echo; }
S="none ring edge raw sort events=16 gap=300 gap=2000 look early clock bias=20 bias=-20 slice=2000,late atonce pref nap=400 sort,nap=400 tslice=3000 ring,edge,raw,look,pref,sort"
case $n in
1) lscpu | grep 'Model name'; tools/knobs.py "$H --rows $OVER --bench-args '--one-of 9'" 20 100 $S;;
2) QUEUE=60 tools/knobs.py "$H --rows $EDGE" 20 70 $S;;
3) $H --rows $EDGE --warm-up 15 --seconds 6 --profile 5; f=$(find data -name perf.data); parts $f; kernel $f 36;;
4) tools/knobs.py "$H --rows $OVER --bench-args '--one-of 9' --profile 5" 12 3 none | tail -3;  f=$(find data -name perf.data); parts $f; kernel $f 45;;
5) cd floor; taskset -c 0,1 ./node store=runs > log & p=$!
   for i in $(seq 200); do grep -q ready log && break; sleep .3; done
   D="taskset -c 2-4 ./driver threads=shared share=56 gather=0 spin=0"
   $D rate=100000 warm=10 seconds=1 >/dev/null
   for r in 50000 100000 100000 140000; do for s in ring epoll; do echo $s $($D rate=$r others=$((r > 100000 ? 90000 : r * 11 / 12)) sockets=$s warm=1 seconds=3 | tr ' ' '\n' | grep -E '^(ops|r99|us|first|second|send|submit|receive_and_wait|turns)='); done; done
   for s in ring epoll; do $D rate=100000 sockets=$s warm=1 seconds=2 >/dev/null & d=$!; sleep 1; perf record -qg -o p -p $p sleep 2; wait $d; parts p; done; kill $p;;
esac
true
