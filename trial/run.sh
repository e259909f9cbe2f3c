#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
H=$(cd $(dirname $0); pwd); D=/dev/shm/t; CORES=0-31; . $H/lib.sh; mkdir -p $H/out $H/cls
[ -e $H/base ] || { ln -s $H/../target/builds/[0-9]* $H/base; javac -d $H/cls -cp "$H/base/lib/*:$H/base/bench/*" $H/Gen.java; }
OPTS="-Devbuf.cores=10 -XX:CICompilerCount=6"; G="-Drt=5 -Dwt=4 -Dpacers=4 -Dslots=512"; S="14000:3 c3000:4 c3000:4"
Y="-XX:NewSize=192m -XX:MaxNewSize=192m -Xms1g"
case $n in
0) S="14000:3 14000:3:loop 14000:3:loopio c3000:3 c3000:3:loopio";;
1) OPTS+=" $Y"; echo young;;
2) export GLIBC_TUNABLES=glibc.malloc.hugetlb=1; echo huge;;
3) G+=" -Dwidth=256"; echo w256;;
4) OPTS+=" -XX:FreqInlineSize=325 -XX:MaxInlineLevel=15 -XX:InlineSmallCode=2500 -XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4"; echo inline;;
5) OPTS+=" $Y -Dio.netty.buffer.checkAccessible=false"; export GLIBC_TUNABLES=glibc.malloc.hugetlb=1; G+=" -Dwidth=256"; echo all; S="14000:3 14000:3:loopio c3000:4 c3000:3:loopio";;
esac
up a $H/base 3 21500 8G >/dev/null; gen a c2000:20 $S | tail -n +2 | tr -s ' '; kill $(jobs -p); wait; rm -rf $D; cat /sys/kernel/mm/transparent_hugepage/enabled; grep -m1 'model name' /proc/cpuinfo
