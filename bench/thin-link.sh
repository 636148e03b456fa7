# Sourced in a network namespace of its own, with `work` and `started` set. That gets the address 10.9.0.1.
# "${depot[@]}" runs a command at the far end of 128 kbit/s with a round trip of 600 ms. $work/trace lists each packet.
ip link set lo up
python3 "$here/../decisions/link.py" 128 600 "$work/trace" &
started+=($!)
unshare --net sleep infinity &
started+=($!)
depot=(nsenter --net="/proc/$!/ns/net")
until ip link show dev up >/dev/null 2>&1; do sleep 0.1; done
ip link set dev up netns "${started[-1]}"
ip address add 10.9.0.1/24 dev down
ip link set dev down up
"${depot[@]}" sh -c 'ip link set lo up && ip address add 10.9.0.2/24 dev up && ip link set dev up up'
