# The nodes, their ports and their credentials come from the folder `bundle` beside this file:
#   vicinal bundle SITE --all-nodes --out CHART/bundle

# Built from deploy/Containerfile, with a tag.
image: ""
imagePullSecrets: []

resources:
  requests: {cpu: "2", memory: 4Gi}

storage:
  size: 100Gi
  # It must honour fsync, and bind with WaitForFirstConsumer. Empty is the cluster's default.
  className: ""

# Helm can store a bundle of 375 kB, or about 7,000 sensors. For more, move bundle/plans to a volume
# that all nodes can read, and give its source here, such as {persistentVolumeClaim: {claimName: plans}}.
plansVolume: {}

# Each node has a Service, to which its host in site.toml must lead.
service:
  type: LoadBalancer
  annotations: {}

# The label over whose values the nodes are spread. On a cluster without zones, use kubernetes.io/hostname.
zoneLabel: topology.kubernetes.io/zone

# For the nodes' processes, such as the keys of an archive's bucket.
envFrom: []

# Hubs are deployed if there is a folder `hub-bundle` too:
#   vicinal bundle SITE --all-hubs --out CHART/hub-bundle
# Each has a Service like a node's, to which its host in site.toml must lead.
hubs:
  resources:
    requests: {cpu: "2", memory: 4Gi}
  storageSize: 200Gi
