# Built from the Containerfile, and pushed to where your cluster pulls from.
image: lockstep:0.7.0
imagePullSecrets: []

# A Secret with the keys `secret` and `passwords`. By default one is made, with random contents.
existingSecret: ""
# A Secret of type kubernetes.io/tls, which makes the client ports speak TLS.
tlsSecret: ""

# Members are spread over the values of this label of the machines, and told theirs. That takes a ClusterRole which may
# get nodes. Leave it empty if you have one zone.
zoneLabel: topology.kubernetes.io/zone

# Of every pod. Most runtimes' default forbids io_uring, so reads of cold keys cost more CPU. To have it, name a profile
# of type Localhost that allows it, or Unconfined.
seccompProfile: {type: RuntimeDefault}

log:
  # Five or three. With three, a reboot of a machine that has a replica and a node can need an operator while another
  # replica is down. Do not change it after the install.
  count: 5
  cpu: 2
  memoryMb: 256
  # Room for the log, which grows to 20 GB at most.
  volumeGb: 40
  storageClass: ""
  # Two on one machine would fail together.
  onePerMachine: true
  nodeSelector: {}
  tolerations: []
  # More lines for the configuration file, as in `retain: 10gb`.
  settings: {}

node:
  count: 3
  cpu: 2
  # Both the container's limit and --memory, which needs no margin.
  memoryMb: 4096
  # Nine tenths of it become --disk.
  volumeGb: 100
  storageClass: ""
  onePerMachine: true
  nodeSelector: {}
  tolerations: []
  settings: {}

# A pod that follows the log into backups, and begins a new one after each span.
backup:
  # Gains a restore to any recent moment. Off at 0, since only you know the size: it needs room for one more copy of the
  # data than it keeps, and for all that is written meanwhile. Set it unless backups run elsewhere
  # (journal/repairs-and-rotation.md).
  volumeGb: 0
  storageClass: ""
  rotate: 1d
  keep: 3
  nodeSelector: {}
  tolerations: []
