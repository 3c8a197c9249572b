#!/bin/bash
# The whole audit on one machine: every scenario, on both layouts, of which one is secured, and Porcupine.
#
#   testing/audit/all.sh BINARY FOLDER [SEED]
#
# Eight clusters run side by side, and want about 24 cores and 30 GB between them.
set -u
audit=$(dirname "$0") binary=$1 folder=$(realpath -m "$2") seed=${3:-1}
mkdir "$folder" || exit

run() {
    local out=$folder/$1
    shift
    python3 "$audit/run.py" "$binary" --keep "$out" "$@" > "$out.txt" 2>&1
    local status=$?
    go run -C "$audit/porcupine" . "$out/pairs.jsonl" >> "$out.txt" 2>&1 && return $status
}

# The seed decides which of the two layouts is the secured one.
jobs=()
for part in 0 1 2 3; do
    run "plain-$part" --seed "$seed" --part "$part/4" --nodes $((seed % 2 ? 6 : 3)) --cores 2 & jobs+=($!)
    run "secured-$part" --seed "$((seed + 1))" --part "$part/4" --nodes $((seed % 2 ? 3 : 6)) --secure & jobs+=($!)
done
verdict=PASSED
for job in "${jobs[@]}"; do
    wait "$job" || verdict=FAILED
done
grep -E "NOT |[0-9] breaches|MISSED|NO PLACE|planted|worst stall|a stall of|transactions: |PASSED|FAILED" "$folder"/*.txt
python3 "$audit/totals.py" "$folder"/*/record.jsonl.gz
echo $verdict
[ $verdict = PASSED ]
