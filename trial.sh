H=/tmp/h; D=/dev/shm/t; mkdir -p $H/out $H/cls $D; rm -rf $H/base; ln -s $(ls -d $PWD/target/builds/*/ | head -1) $H/base
. ../shared/designs/harness/lib.sh
[ -f $H/cls/Gen.class ] || javac -nowarn -proc:none -d $H/cls -cp "$H/base/lib/*:$H/base/bench/*" ../shared/designs/harness/Gen.java
n=$(cat $H/n 2>/dev/null || echo 0); echo $((n+2)) > $H/n; V=("$@")
one() { CORES=$2; G="-Drt=4 -Dwt=3 -Dpacers=2 -Dsettle=0"; T=80; up $1 $H/base 3 $3 4G >/dev/null 2>&1
 (echo $4; gen $1 c3000:14 c3000:4 20000:{8,8,8,8}:$4 | tail -n +2 | sed -E 's/^\S+ +\S+ +//; s/ rq.*//; s/ +/ /g') > $H/$1.out; down $1 2>/dev/null; }
one a 0-15 24000 ${V[n]} & one b 16-31 24100 ${V[n+1]}; wait; tail -n 2 $H/out/gen.err | cut -c1-200; cat $H/a.out $H/b.out
