#!/bin/bash
n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
export OLD=$PWD/../start/build/moehub NEW=$PWD/build/moehub
HT="--traffic heavy-tail --seconds 30 --warmup 3 --ramp 5 --seed $((n+10))"
grep -c avx512 /proc/cpuinfo
xp/x.py 1 "old|old|||$HT" "D|new|||$HT" "E|new|K_HELP=1 K_SHARE=75||$HT" "F|new|K_HELP=2 K_SHARE=75 K_NICE=4 K_HALF=99999||$HT" "old|old" "p1000" "p400|new|K_PASS=400" "p1600|new|K_PASS=1600" "n4|new|K_NICE=4" | sed 's/c\.api.*w\.check/w.check/'
