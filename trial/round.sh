#!/bin/bash
# Each call runs the next round of trials, side by side.
export OUT=/tmp/trials CAP=3000; mkdir -p $OUT; echo >> $OUT/count; n=$(wc -l < $OUT/count)
NEW="-Dx.shed=1 -Dx.credit=2 -Dx.hasty=1 -Dx.standing=1"
one() { c=$((10 * (($1 + n) % 3))); ALL=$c-$((c+9)) python3 trial/run.py $2$n $3 28 $c/$((c+1))/$((c+2)) $((c+3))-$((c+9)) -XX:ActiveProcessorCount=2 $4 & }
big() { c=$((16 * $1)); a=$c-$((c+15)); ALL=$a python3 trial/run.py $2$n $3 28 $a/$a/$a $a $4 & }
case $n in
1) one 0 capa 4000 "$NEW"; one 1 capb 5000 "$NEW"; one 2 capc 6000 "$NEW";;
2|3) one 0 old 10000; one 1 new 10000 "$NEW"; one 2 shared 10000 "$NEW -Dx.shared=true";;
4) one 0 old 7000; one 1 new 7000 "$NEW"; one 2 shared 7000 "$NEW -Dx.shared=true";;
5) big 0 old 18000; big 1 new 18000 "$NEW";;
6) big 0 cap 11000; big 1 shared 18000 "$NEW -Dx.shared=true";;
esac > $OUT/results 2>&1
wait
grep -h TRACE -r $OUT/new$n/h $OUT/shared$n/h 2>/dev/null | sed -n '8p;10p;12p;14p;16p;18p' | sed 's/false/-/g;s/true/T/g;s/MB//g' | cut -c7-
cat $OUT/results
