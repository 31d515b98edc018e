# Stripes on one machine

## Problem

Wide stripes, placement by load and streaming reads were designed for many machines. Two series check `e0abaa1` on one machine.

- **A**, against `8f8e13f`: six servers, small writes, a single writer and degraded reads must not get slower.
- **B**, against `d6dd66b`, with 24 block servers: the targets are 1.25 times the checkpoint on one disk, and 1.5 times the cold
  read-back with disks in memory.

Both targets of B are missed. In A, the read-back from disk is slower, healthy or degraded. Nothing was profiled, so the causes are unknown.

## Method

Each series had its own otherwise idle virtual machine with 32 AMD EPYC cores and a shared host. Only figures of one series compare.
`scripts/build` built both commits. They alternated three times, the older first, without a warm-up run. Each run made new clusters with
16 mounts and default settings in `/dev/shm` (memory), and then in `/var/tmp` (one disk for all servers).

The benchmark client was that of `e0abaa1` for both versions, so both opened the checkpoint with `O_RDWR`. Every byte was verified, and no
run failed. The read-back is the first read of a checkpoint, from another mount except for the single writer. No daemon was restarted before it.
Degraded reads start with the terrain directly after `SIGKILL` of two servers, so they can overlap the repair.

A run's figure is the mean of its samples, without the first of five cycles. Tables show the median and range of three runs, in MB/s unless stated.

| Seconds for which the host delayed the virtual CPUs | Older commit | `e0abaa1` |
|---|---|---|
| A | 13, 28, 26 | 4, 114, 11 |
| B | 17, 27, 10 | 28, 27, 61 |

So run 2 of A and run 3 of B probably understate `e0abaa1`. Run 1 of A understates `8f8e13f` in memory, probably because it was the first
to touch the machine's pages. Before B, 64 GiB were therefore written to `/dev/shm` and removed. No run was discarded.

## A: against `8f8e13f`

| Measure | `8f8e13f` | `e0abaa1` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Checkpoint, disk | 1,336 (1,273 to 1,355) | 1,220 (1,211 to 1,354) | 0.91 | 1.00, 0.95, 0.91 |
| Checkpoint, memory | 3,320 (1,427 to 3,335) | 3,496 (3,083 to 3,513) | 1.05 | 2.45, 0.92, 1.06 |
| Terrain, disk | 6,101 (6,072 to 6,430) | 7,670 (6,884 to 7,866) | 1.26 | 1.29, 1.13, 1.19 |
| Terrain, memory | 5,802 (5,122 to 5,880) | 7,477 (6,946 to 7,664) | 1.29 | 1.50, 1.18, 1.29 |
| Read-back, disk | 2,894 (2,889 to 3,200) | 2,177 (2,094 to 2,368) | 0.75 | 0.82, 0.72, 0.68 |
| Read-back, memory | 4,115 (3,994 to 4,752) | 5,452 (4,992 to 5,482) | 1.32 | 1.37, 1.21, 1.15 |
| 47,008-byte records, disk | 146 (142 to 164) | 139 (127 to 152) | 0.96 | 1.07, 0.87, 0.85 |
| 47,008-byte records, memory | 241 (218 to 292) | 294 (231 to 296) | 1.22 | 1.35, 0.79, 1.23 |
| 64-byte appends per second, disk | 7,250 (6,962 to 8,001) | 9,368 (8,566 to 10,015) | 1.29 | 1.38, 1.23, 1.17 |
| 64-byte appends per second, memory | 10,793 (9,737 to 11,085) | 13,995 (9,892 to 14,778) | 1.30 | 1.26, 0.92, 1.52 |
| Single writer, disk | 537 (496 to 562) | 506 (464 to 580) | 0.94 | 1.08, 0.94, 0.90 |
| Single writer, memory | 743 (621 to 804) | 788 (724 to 826) | 1.06 | 1.33, 0.97, 0.98 |
| Read-back with 2 of 6 servers dead, disk | 2,818 (2,730 to 2,962) | 2,378 (2,350 to 2,664) | 0.84 | 0.95, 0.87, 0.79 |
| Read-back with 2 of 6 servers dead, memory | 3,766 (3,620 to 4,700) | 4,870 (4,143 to 5,081) | 1.29 | 1.35, 1.14, 1.04 |
| Read-back with 2 of 24 servers dead, disk | 2,735 (2,644 to 2,868) | 2,334 (2,332 to 2,536) | 0.85 | 0.93, 0.88, 0.81 |
| Read-back with 2 of 24 servers dead, memory | 4,600 (2,054 to 4,613) | 4,653 (2,826 to 4,987) | 1.01 | 2.27, 0.61, 1.08 |
| Read-back of records, disk | 406 (375 to 432) | 1,119 (922 to 1,216) | 2.75 | 2.99, 2.46, 2.59 |
| Read-back of records, memory | 486 (467 to 486) | 1,232 (870 to 1,279) | 2.53 | 2.53, 1.79, 2.74 |
| Read-back by the single writer, disk | 1,658 (1,552 to 1,729) | 1,652 (1,336 to 1,917) | 1.00 | 1.16, 0.86, 0.96 |
| Read-back by the single writer, memory | 1,810 (1,799 to 2,015) | 1,622 (1,576 to 1,740) | 0.90 | 0.97, 0.90, 0.78 |
| Terrain with 2 of 6 servers dead, disk | 5,817 (4,883 to 6,002) | 7,403 (6,704 to 7,592) | 1.27 | 1.27, 1.37, 1.26 |
| Terrain with 2 of 6 servers dead, memory | 5,376 (5,153 to 6,385) | 7,325 (6,550 to 7,695) | 1.36 | 1.43, 1.27, 1.15 |
| Terrain with 2 of 24 servers dead, disk | 5,818 (5,192 to 6,125) | 7,459 (7,399 to 7,989) | 1.28 | 1.27, 1.44, 1.30 |
| Terrain with 2 of 24 servers dead, memory | 5,716 (3,877 to 6,107) | 8,115 (5,601 to 8,216) | 1.42 | 2.09, 0.98, 1.35 |
| Checkpoint of 1 GiB, 6 servers, disk | 1,343 (1,336 to 1,399) | 1,260 (1,232 to 1,404) | 0.94 | 1.05, 0.88, 0.94 |
| Checkpoint of 1 GiB, 6 servers, memory | 3,193 (2,296 to 3,311) | 3,163 (2,320 to 3,404) | 0.99 | 1.48, 0.73, 0.96 |
| Checkpoint of 1 GiB, 24 servers, disk | 992 (912 to 1,004) | 1,129 (1,080 to 1,267) | 1.14 | 1.28, 1.18, 1.12 |
| Checkpoint of 1 GiB, 24 servers, memory | 3,152 (2,372 to 3,248) | 3,066 (3,022 to 3,514) | 0.97 | 1.29, 0.96, 1.08 |

The healthy read-back from disk and both degraded ones are slower in every pair, also in those with little delay from the host.
So is the single writer's read-back in memory.
The six-server checkpoint, the records and the single writer on disk have lower medians, but their ranges overlap.

## B: 24 block servers, against `d6dd66b`

| Measure | `d6dd66b` | `e0abaa1` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Checkpoint, disk | 1,009 (984 to 1,081) | 932 (916 to 1,144) | 0.92 | 0.93, 0.92, 1.06 |
| Checkpoint, memory | 3,988 (3,792 to 4,025) | 3,672 (3,264 to 3,692) | 0.92 | 0.93, 0.97, 0.81 |
| Terrain, disk | 6,216 (6,180 to 6,306) | 7,120 (6,623 to 7,902) | 1.15 | 1.15, 1.25, 1.07 |
| Terrain, memory | 6,646 (6,580 to 6,650) | 7,436 (7,016 to 7,508) | 1.12 | 1.13, 1.13, 1.06 |
| Read-back, disk | 2,638 (2,593 to 2,658) | 1,948 (1,866 to 2,130) | 0.74 | 0.73, 0.81, 0.72 |
| Read-back, memory | 5,596 (5,374 to 5,661) | 4,754 (4,242 to 4,764) | 0.85 | 0.85, 0.88, 0.75 |
| Checkpoint with `O_WRONLY`, disk | 952 (930 to 1,050) | 1,022 (804 to 1,060) | 1.07 | 0.77, 1.07, 1.14 |
| Checkpoint with `O_WRONLY`, memory | 3,975 (3,698 to 3,994) | 3,824 (3,070 to 3,870) | 0.96 | 0.97, 1.03, 0.77 |

`O_WRONLY` does not raise the ratio to the target, so size announcements do not explain the miss. Single checkpoints on disk vary from 677 to
1,366 MB/s. The gain of the 1 GiB checkpoints on 24 servers in A does not appear here, with 4 GiB and another baseline.

## Commands

Series A ran as root in each checkout, with `e0abaa1` in `../candidate`. It needs `jq`.

```bash
set -euo pipefail
G=$PWD/build/release/gyrefs; C=$PWD/../candidate/build/release/gyrefs; U=GiB; R=$(mktemp)
trap '$G cluster down $D >/dev/null 2>&1 || :; rm -rf $D; tail -n3 $R.err; awk "{a[\$1]=a[\$1] FS \$2} END{for(k in a)print k a[k]}" $R | sort' EXIT
start_cluster() { D=$(mktemp -d $P/gyrefs.XXXX); $G cluster up $D --nodes 16 --block-servers $1 --disk-size $2 >/dev/null; }
stop_cluster() { $G cluster down $D >/dev/null; rm -rf $D; }
run_case() { timeout 60 $C bench "${@:3}" --json 2>$R.err | jq -r "if .wrong_results==[] then \"${P##*/}:$1 \"+([$2|round|tostring]|join(\"/\")) else error(tostring) end" >>$R; }
W=.checkpoint_mb_per_second; T=.terrain_mb_per_second; V=.verify_mb_per_second
read_degraded() {
  for s in 11 12 13; do run_case write$1 $W forecast $D/mnt/* --size $2 --seed $s --phases prepare,checkpoint; done
  kill -9 $($G cluster status $D | awk '/^block-server-[01] /{print $4}')
  for s in 11 12 13; do run_case degraded$1 $T,$V forecast $D/mnt/* --size $2 --seed $s --phases terrain,verify; done
}
for P in /dev/shm /var/tmp; do
  start_cluster 6 2GiB
  for s in 1 2 3 4 5; do run_case cycle $W,$T,$V forecast $D/mnt/* --size 2$U --seed $s; done
  for s in 6 7; do run_case records $W,$V forecast $D/mnt/* --size 128MiB --terrain-size 0 --no-log --min-region-size 47008 --max-region-size 47008 --seed $s; done
  run_case appends .appends_per_second append $D/mnt/* --duration 2s
  run_case single $W,$V forecast $D/mnt/0 --size 1$U --terrain-size 0 --no-log --seed 8
  read_degraded 6 1$U; stop_cluster
  start_cluster 24 1GiB; read_degraded 24 1$U; stop_cluster
done
```

Series B used the same functions with this loop.

```bash
for P in /dev/shm /var/tmp; do
  start_cluster 24 1GiB
  for s in 1 2 3 4 5; do run_case cycle $W,$T,$V forecast $D/mnt/* --size 4GiB --seed $s; done
  for s in 6 7; do run_case write_only $W,$V forecast $D/mnt/* --size 4GiB --terrain-size 0 --write-only --seed $s; done
  stop_cluster
done
```

## Every sample

Spaces separate the samples of a run. A sample of `cycle` is checkpoint/terrain/read-back, one of `degraded` is terrain/read-back, and the
other pairs are checkpoint/read-back.

### Series A

| Case | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `appends`, disk | `8f8e13f` | 7250 | 6962 | 8001 |
| `appends`, disk | `e0abaa1` | 10015 | 8566 | 9368 |
| `appends`, memory | `8f8e13f` | 11085 | 10793 | 9737 |
| `appends`, memory | `e0abaa1` | 13995 | 9892 | 14778 |
| `cycle`, disk | `8f8e13f` | 1356/5691/2758 1367/5641/2699 1293/5775/3034 1488/6414/3245 1271/6575/2577 | 1180/5510/2793 1247/6038/2800 1271/5722/2848 1371/6280/3018 1204/6249/2909 | 1184/5607/3141 1275/6292/3126 1246/6448/3140 1528/6655/3094 1293/6326/3438 |
| `cycle`, disk | `e0abaa1` | 1296/7984/2634 1292/7883/2350 1340/7444/2289 1426/8010/2428 1360/8125/2405 | 1114/7592/2198 1203/7058/2230 1235/6995/2138 1224/7139/1917 1181/6345/2092 | 1087/7484/2272 1164/6961/2240 1087/7641/2014 1355/7795/2383 1274/8283/2071 |
| `cycle`, memory | `8f8e13f` | 1439/2659/1413 1293/4074/3559 1349/4635/4630 2096/6610/2842 970/5167/4946 | 3381/5879/2788 3299/4501/2855 3333/6069/3109 3255/6275/5129 3453/6676/5368 | 3187/5890/3651 3060/4402/4328 3483/6299/4482 3374/6261/4932 3361/6247/5267 |
| `cycle`, memory | `e0abaa1` | 3523/7832/5307 3530/7458/5296 3450/7485/5554 3541/8014/5597 3461/7700/5362 | 3111/7076/5026 3187/6910/5017 2657/6794/4849 3176/7120/4924 3312/6962/5180 | 3588/8324/5397 3661/7746/5575 3547/7911/5354 3481/7883/5418 3362/6368/5581 |
| `degraded24`, disk | `8f8e13f` | 4585/2489 6146/2823 6724/2893 | 4521/2570 6054/2656 5000/2706 | 5162/2757 6343/2866 6870/2981 |
| `degraded24`, disk | `e0abaa1` | 7061/2487 7429/2679 7707/2441 | 7187/2321 7614/2370 7575/2310 | 7548/2382 8208/2325 8212/2288 |
| `degraded24`, memory | `8f8e13f` | 2792/1551 3350/2274 5488/2337 | 4144/3979 6440/5050 6564/4772 | 5569/3949 5679/4865 7073/5025 |
| `degraded24`, memory | `e0abaa1` | 7899/4637 8210/4982 8237/4341 | 6702/3161 6117/2061 3984/3256 | 8265/4894 8400/5199 7983/4868 |
| `degraded6`, disk | `8f8e13f` | 4943/2894 6238/2867 6271/2693 | 5115/2576 4105/2661 5430/2954 | 5812/2993 5643/3048 6551/2844 |
| `degraded6`, disk | `e0abaa1` | 7053/2789 7933/2746 7224/2456 | 6190/2322 7084/2199 6838/2614 | 6924/2152 7992/2400 7861/2497 |
| `degraded6`, memory | `8f8e13f` | 4939/4118 5764/3794 5426/3387 | 4871/3656 5383/3622 5205/3581 | 5793/5097 6505/4048 6856/4954 |
| `degraded6`, memory | `e0abaa1` | 7451/4892 8016/5239 7618/5112 | 6697/4416 5955/3668 6997/4344 | 7112/4354 7435/5041 7429/5216 |
| `records`, disk | `8f8e13f` | 136/406 148/407 | 146/393 145/357 | 161/436 166/427 |
| `records`, disk | `e0abaa1` | 149/1244 155/1188 | 123/957 131/886 | 139/1112 139/1126 |
| `records`, memory | `8f8e13f` | 177/435 259/537 | 281/474 303/499 | 176/458 306/476 |
| `records`, memory | `e0abaa1` | 293/1257 295/1206 | 238/889 224/851 | 293/1233 300/1325 |
| `single`, disk | `8f8e13f` | 537/1658 | 496/1552 | 562/1729 |
| `single`, disk | `e0abaa1` | 580/1917 | 464/1336 | 506/1652 |
| `single`, memory | `8f8e13f` | 621/1799 | 743/1810 | 804/2015 |
| `single`, memory | `e0abaa1` | 826/1740 | 724/1622 | 788/1576 |
| `write24`, disk | `8f8e13f` | 984 979 1012 | 912 892 933 | 924 1047 1042 |
| `write24`, disk | `e0abaa1` | 1288 1230 1283 | 1033 1096 1112 | 1053 1221 1113 |
| `write24`, memory | `8f8e13f` | 2288 2619 2210 | 3058 3232 3166 | 3272 3271 3202 |
| `write24`, memory | `e0abaa1` | 2573 3384 3242 | 2515 3218 3332 | 2728 3787 4028 |
| `write6`, disk | `8f8e13f` | 1409 1331 1288 | 1501 1395 1300 | 1493 1283 1233 |
| `write6`, disk | `e0abaa1` | 1364 1440 1409 | 1241 1235 1221 | 1222 1296 1263 |
| `write6`, memory | `8f8e13f` | 3125 2359 1403 | 3188 3229 3163 | 3368 3295 3270 |
| `write6`, memory | `e0abaa1` | 3253 3498 3462 | 2808 1762 2390 | 3028 3232 3230 |

### Series B

| Case | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `cycle`, disk | `d6dd66b` | 1295/5150/2823 1312/5997/2847 891/6843/2700 862/6366/2611 873/5660/2472 | 1172/4754/2517 1281/6713/2779 982/5986/2671 879/5990/2675 893/6536/2426 | 1146/4650/2829 1149/5947/2683 925/6253/2405 1198/5884/2719 1053/6637/2564 |
| `cycle`, disk | `e0abaa1` | 1257/6871/2276 794/7170/2189 856/6943/1829 1308/6868/1933 707/7499/1841 | 1265/6739/2331 932/8208/2284 851/8143/2182 839/7558/2061 1107/7701/1995 | 1148/6193/2327 1344/7197/2145 1168/7339/1932 1013/6722/1780 1049/5234/1605 |
| `cycle`, memory | `d6dd66b` | 4080/5544/5092 4040/7251/5510 3959/6395/5633 4003/6663/5682 3950/6291/5557 | 4026/5155/4773 3833/6472/5184 3708/6644/5502 3812/6556/5664 3814/6648/5145 | 3993/5162/4847 3959/6440/5840 4050/6973/5655 4054/6733/5500 4036/6439/5648 |
| `cycle`, memory | `e0abaa1` | 4017/7632/5083 3994/7793/4889 3759/7828/4909 3632/7611/4659 3385/6802/4597 | 3702/6957/5044 3765/7613/4616 3630/7614/4905 3789/7776/4661 3504/6739/4833 | 3893/7307/5097 3590/8387/4461 3165/6758/4389 3241/6496/4120 3062/6423/3997 |
| `write_only`, disk | `d6dd66b` | 954/2482 1147/2426 | 752/2368 1151/2588 | 887/2883 973/2854 |
| `write_only`, disk | `e0abaa1` | 852/1948 757/1942 | 1366/2008 677/1909 | 1100/2077 1020/1856 |
| `write_only`, memory | `d6dd66b` | 3953/5454 4035/5700 | 3764/5179 3632/5194 | 3973/5537 3977/5397 |
| `write_only`, memory | `e0abaa1` | 3884/4962 3857/4810 | 3858/4992 3790/4962 | 2998/4172 3142/4014 |
