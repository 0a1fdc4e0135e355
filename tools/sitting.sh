#!/bin/bash
# EXPERIMENT: one step of a sitting for each call.
H="tools/headline.py --binary build/dev/lockstep --dir data --cores 0-31 twelve --verify-sample 5000"
if [ "$1" = build ]; then
  make packages >/dev/null 2>&1; cmake --preset dev -DCMAKE_CXX_COMPILER_LAUNCHER= | tail -3; ninja -C build/dev lockstep | tail -8; [ -x build/dev/lockstep ] || exit 1
  which perf || apt-get install -qy linux-perf >/dev/null
  $H --rows p10 --warm-up 1 --seconds 2; wait; exit
fi
echo >> runs; n=$(wc -l < runs)
if grep -q AMD /proc/cpuinfo; then OVER=p105 EDGE=p60; else OVER=p140 EDGE=p75; fi
kernel() { perf report -i $1 --no-children -g none --sort sym -q 2>/dev/null | grep '\[k\]' | head -$2 | awk '{sub("%","",$1); printf "%s=%.1f ", substr($3,1,22), $1}'; echo; }
parts() { perf report -i $1 --children -g none --sort sym -q 2>/dev/null | grep -E ' (try_to_wake_up|__x64_sys_(sendto|recvfrom|epoll_wait|epoll_ctl|write|timerfd_settime|futex)|__do_sys_io_uring_enter|tcp_sendmsg|tcp_v4_rcv|sock_def_readable|tcp_recvmsg|schedule|do_syscall_64|io_submit_sqes|task_work_run|io_run_local_work|virtio_queue_rqs|asm_common_interrupt|asm_sysvec.*)$' | awk '{printf "%s=%.1f ", $4, $1}'; echo; }
case $n in
1) lscpu | grep 'Model name'; tools/knobs.py "$H --rows $OVER --bench-args '--one-of 8'" 15 80 rand=3 rand=3,{noring,nosort,edge,look,early,lazy,late,gap=300} rand=3,noring,nosort group=3 group=4 rand=4 rand=2;;
2) tools/stalls.py "$H --rows $EDGE" 20 45 none;;
3) tools/stalls.py "$H --rows $EDGE" 20 45 group=3,look;;
4) tools/knobs.py "$H --rows $EDGE" 15 30 rand=3 rand=3,{edge,look,early,lazy} rand=3,noring,nosort group=3;;
esac
true
