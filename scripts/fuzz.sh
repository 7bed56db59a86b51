#!/bin/sh
# Usage: fuzz.sh BUILD_DIR SECONDS JOBS. Runs each fuzzer on one core. Its corpus, its log and any input that
# broke it stay in BUILD_DIR/fuzz/NAME.
set -eu

export BUILD="$1" DURATION="$2"
basename --suffix=_fuzz.cc tests/fuzz/*_fuzz.cc | xargs --max-procs="$3" --max-args=1 sh -c '
  dir="$BUILD/fuzz/$0"
  mkdir -p "$dir/corpus"
  if [ -d "tests/fuzz/seeds/$0" ]; then cp "tests/fuzz/seeds/$0"/* "$dir/corpus"; fi
  if "$BUILD/$0_fuzz" -max_total_time="$DURATION" -timeout=20 -artifact_prefix="$dir/" "$dir/corpus" >"$dir/log" 2>&1
  then echo "$0: $(tail -n 1 "$dir/log")"
  else tail -n 60 "$dir/log"; exit 1
  fi'
