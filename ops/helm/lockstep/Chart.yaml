apiVersion: v2
name: lockstep
description: A Lockstep cluster in three zones. docs/kubernetes.md is its guide.
version: 0.3.1
appVersion: 0.3.1
# A pod learns its node's name from the label with its index.
kubeVersion: ">=1.28.0-0"
