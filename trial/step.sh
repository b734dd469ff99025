#!/bin/bash
# Each call runs the next of its arguments, and prints the next page of all the output so far.
n=$(cat /tmp/step 2>/dev/null || echo 1); echo $((n+1)) >/tmp/step; touch /tmp/out
if [ $n -le $# ]; then
  trial/one.py ${!n} >>/tmp/out 2>&1
  case "${!n}" in *trace*) trial/one.py analyse 6 >>/tmp/out 2>&1;; esac
fi
head -c 1950 /tmp/out; tail -c +1951 /tmp/out >/tmp/out2; mv /tmp/out2 /tmp/out
