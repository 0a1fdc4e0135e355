#!/bin/sh
# What the members run: `member.sh start log|node` or `member.sh form`.
set -euf
config=/etc/lockstep/config/lockstep.conf
. /etc/lockstep/config/api.sh

ask_kubernetes() {  # PATH JQ-ARGUMENT...
  answer=$(api "$1" --retry 2) || return
  shift
  printf '%s' "$answer" | jq -r "$@"
}

# A node that only restarts stays a member, and so do all if the cluster is stopped by scaling it to nothing.
is_scaled_away() {
  wanted=$(ask_kubernetes "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/${POD%-*}/scale" '.spec.replicas // 0')
  [ "${wanted:-0}" -gt 0 ] && [ "${POD##*-}" -ge "$wanted" ]
}

remove_node() {
  lockstep remove-node "$POD.$DOMAIN:7100" --config "$config"
}

# A node must have stopped serving before it can be removed. A preStop hook cannot see to that: it runs
# before SIGTERM, and dies with the container's first process. So this shell stays that process.
supervise_node() {  # COMMAND...
  "$@" &
  node=$! stopping= status=0
  trap 'stopping=yes; kill "$node" 2>/dev/null || true' TERM INT
  wait "$node" || status=$?  # a signal ends the wait too
  [ -n "$stopping" ] || exit "$status"
  if is_scaled_away; then
    give_up_at=$(($(date +%s) + 105))
    # One that hangs must be removed too, within the pod's grace period.
    for _ in $(seq 250); do kill -0 "$node" 2>/dev/null && sleep 0.2 || break; done
    # The removal is refused while fewer than two others run, as when one of those restarts.
    until remove_node || [ "$wanted" -lt 2 ] || [ "$(date +%s)" -ge "$give_up_at" ]; do sleep 3; done
  fi
  while kill -0 "$node" 2>/dev/null; do sleep 0.1 || true; done
  wait "$node"
}

# The settings listen on 0.0.0.0, which nobody can reach if the pod's address is of IPv6. These flags override them.
listen_flags() {  # KIND
  case ${POD_IP:-} in
    *:*) sed -n "/^\[$1\]/,/^\[/ s/^\([a-z-]*listen\) = 0\.0\.0\.0:/--\1=[::]:/p" "$config" ;;
  esac
}

case $1 in
  start)
    zone=
    if [ -n "$ZONE_LABEL" ]; then
      zone=$(ask_kubernetes "/api/v1/nodes/$MACHINE" '.metadata.labels[env.ZONE_LABEL] // ""')
    fi
    if [ "$2" = node ]; then run=supervise_node; else run=exec; fi
    $run lockstep "$2" --config "$config" --advertise "$POD.$DOMAIN" $(listen_flags "$2") ${zone:+--zone "$zone"}
    ;;
  form)
    # `init` changes nothing unless every replica is empty.
    until lockstep status --config "$config" >/dev/null 2>&1 || lockstep init --config "$config"; do sleep 2; done
    ;;
esac
