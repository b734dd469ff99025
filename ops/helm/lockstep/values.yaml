# The image of `make dist`, pushed to your own registry.
image: ""
imagePullSecrets: []

# These three are fixed for the cluster's life. The id must differ from that of every other cluster.
id: ""
partitions: 1
# 0 is what `lockstep plan` chooses: one lane for one partition, or else one for each 20, and at least three.
lanes: 0

# What `lockstep init` gives, in quotes. Until it is set, the nodes wait.
founding: ""

# Three values of this label of the machines. Each zone gets one copy of everything.
zoneLabel: topology.kubernetes.io/zone
zones: []

# The table [settings] of the cluster file, such as `home_zone: 0`. `request_ttl_s` is fixed too.
# `memory_mb` is for both roles, and does not shrink to fit their limits.
settings: {}

clusterDomain: cluster.local

# A node's memory budget shrinks to fit its limit. A limit on CPU would stall it, so there is none.
sequencers:
  resources:
    requests: {cpu: "2", memory: 9Gi}
    limits: {memory: 9Gi}
  storage: 50Gi
  storageClass: ""
  tolerations: []
  envFrom: []

replicas:
  resources:
    requests: {cpu: "1", memory: 5Gi}
    limits: {memory: 5Gi}
  storage: 100Gi
  storageClass: ""
  tolerations: []
  # For a backup to S3: [{secretRef: {name: SECRET}}], with the AWS_ variables.
  envFrom: []
