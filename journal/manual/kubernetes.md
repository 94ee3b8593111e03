# Details behind docs/kubernetes.md

## What the chart makes

`values.yaml` explains the rest. It makes:

| Object | Holds |
|---|---|
| StatefulSet `city` | Pod `city-1` for node `n1`, and so on, each on a machine of its own, spread over the zones |
| Services `city-n1`, ... | Each node's two ports, with the link port for TCP and UDP. Point its host in DNS there: gateways, readers and the other nodes all use that name |
| PodDisruptionBudget | One node down at a time |
| Secret | The bundle. It has every node's key, but not `ca.key`. A large city's sensor lists need `plansVolume` |
