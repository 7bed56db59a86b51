#!/bin/bash
n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
export OLD=$PWD/../start/build/moehub NEW=$PWD/build/moehub
HT="--traffic heavy-tail --seconds 30 --warmup 3 --ramp 5 --seed $((n+10))"
grep -c avx512 /proc/cpuinfo
xp/x.py 1 "old|old|||$HT" "A|new|K_EX=0||$HT" "B|new|K_EX=0 K_HALF=99999 K_SHARE=50 K_WIN=2||$HT" "C|new|K_EX=0 K_SHARE=50 K_LONG=99999||$HT" | sed 's/c\.api.*w\.check/w.check/'
