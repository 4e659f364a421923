B=$PWD/target/release; S=/tmp/scale; rm -rf $S/runs /tmp/o; mkdir /tmp/o; p=27000; c=0
rig(){ n=$1; shift; taskset -c 6-31 timeout 45 python3 $S/rig.py $n 15 --bin $B/tidemark --regions u --compactors 1 --port $p --pin r0=$c --window 99 "$@" >/tmp/o/$n 2>&1 & p=$((p+100)); c=$((c+1)); }
R(){ echo kind=read,rows=100,rate=500@0/$1@2/500@11,to=0,$2; }; W(){ echo kind=mix,rate=200@0/$1@2/200@11,to=0,$2; }
rig rcap $(R 150000 flight=300) $(R 150000 flight=300)
rig rfl $(R 150000 flight=15000) $(R 150000 flight=15000)
rig wcap $(W 50000 flight=3000) $(W 50000 flight=3000)
rig wfl $(W 50000 flight=10000) $(W 50000 flight=10000)
rig mix $(W 60000 flight=15000) $(R 120000 flight=15000)
rig many $(W 60000 flight=15000,conns=150) $(R 120000 flight=15000,conns=150)
wait
python3 - <<'P'
import json
for n in "rcap rfl wcap wfl mix many".split():
  try:
    L=json.load(open(f"/tmp/scale/runs/{n}/load.json")); S=json.load(open(f"/tmp/scale/runs/{n}/samples.json"))
    st=[s["seconds"] for s in L["streams"]]
    bad=lambda x:sum(v for k,v in x["outcomes"].items() if k not in("ok","not_sent"))
    print(n,"done",[sum(x["done"] for x in s[4:11])//7 for s in st],"ref",sum(bad(x) for s in st for x in s[4:11])//7,"k/s",[sum(s[i]["done"] for s in st)//1000 for i in range(2,12)],"p99@12,13",[[s[i]["ms"][99] for i in(12,13)] for s in st],"cpu",round((S[11]["u"]["r0"]["all"]-S[4]["u"]["r0"]["all"])/7,2),"rss",max(x["u"]["r0"].get("rss",0) for x in S),"wrong",sum(c["wrong"] for c in L["checks"]))
  except Exception as e: print(n,"ERR",repr(e)[:60])
P
lab(){ n=$1; shift; timeout 70 $B/tidemark-lab bench --latency cloud --quorum --rows 500000 --hold hot --warm-up 10s --seconds 10 --read-back-one-in 200 --allow-failures --work /tmp/w$n --json /tmp/o/$n.json "$@" >/tmp/o/$n 2>&1 & }
lab pool --replicas 3 --rate 10000
lab poolnb --replicas 3 --rate 10000 --replica-args=TRY_BATCH=99999
lab fleet --replicas 60 --rate 6000
wait
for n in pool poolnb fleet; do echo $n $(grep -oE "^replica +[0-9.]+|^reads .{32}|visible_p[59].=[0-9]+| (failed_reads|refused|wrong|get_s)=[0-9]+" /tmp/o/$n); done
