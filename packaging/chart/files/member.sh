#!/bin/sh
# What the members run: `member.sh start log|node`, `member.sh form` or `member.sh leave`.
set -eu
config=/etc/lockstep/config/lockstep.conf
. /etc/lockstep/config/api.sh

ask_kubernetes() {  # PATH JQ-ARGUMENT...
  answer=$(api "$1" --retry 2)
  shift
  printf '%s' "$answer" | jq -r "$@"
}

case $1 in
  start)
    zone=
    if [ -n "$ZONE_LABEL" ]; then
      zone=$(ask_kubernetes "/api/v1/nodes/$MACHINE" '.metadata.labels[env.ZONE_LABEL] // ""')
    fi
    exec lockstep "$2" --config "$config" --advertise "$POD.$DOMAIN" ${zone:+--zone "$zone"}
    ;;
  form)
    # `init` changes nothing unless every replica is empty.
    until lockstep status --config "$config" >/dev/null 2>&1 || lockstep init --config "$config"; do sleep 2; done
    ;;
  leave)
    # A node that only restarts stays a member, and so do all if the cluster is stopped by scaling it to nothing.
    wanted=$(ask_kubernetes "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/${POD%-*}/scale" '.spec.replicas // 0')
    if [ "$wanted" -gt 0 ] && [ "${POD##*-}" -ge "$wanted" ]; then
      exec lockstep remove-node "$POD.$DOMAIN:7100" --config "$config"
    fi
    ;;
esac
