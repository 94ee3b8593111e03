#!/usr/bin/env bash
# Runs every role on this machine, as separate machines would.
# Usage: rehearse.sh NEW_FOLDER [GATEWAYS] [NODES] [GATEWAY_ROLES] [MINUTES] [SECONDS_UNTIL_START] [FAULT] [DEAD_SHARE]
set -euo pipefail
folder=$1 gateways=${2:-4000} nodes=${3:-4} shares=${4:-2} minutes=${5:-2} notice=${6:-120} fault=${7:-kill}
role=("${PYTHON:-python}" "$(dirname "$0")/roles.py")

"${role[@]}" prepare "$folder/site" --gateways "$gateways" --nodes "$nodes" --minutes "$minutes" \
    ${8:+--dead-share "$8"}
common=("$folder/site" --start $(($(date +%s) + notice)))
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
for node in $(seq -f n%g "$nodes"); do
    "${role[@]}" central "${common[@]}" --node "$node" --fault "$fault" \
        --data "$folder/$node" --out "$folder/$node.json" &
    fault=none
done
for share in $(seq 0 $((shares - 1))); do
    "${role[@]}" gateways "${common[@]}" --share "$share" --of "$shares" \
        --data "$folder/gateways$share" --out "$folder/gateways$share.json" &
done
"${role[@]}" observe "${common[@]}" --data "$folder/observer" --out "$folder/observer.json"
