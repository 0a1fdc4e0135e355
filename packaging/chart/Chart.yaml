apiVersion: v2
name: lockstep
description: A Redis-protocol cluster in which every node takes writes and holds all the data.
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.25.0-0"
