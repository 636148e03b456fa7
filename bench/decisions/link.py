"""Joins two tun devices by a slow link, so that real TCP and UDP cross it.

Usage: link.py KBIT ROUND_TRIP_MS TRACE. It writes a line to TRACE for each packet.
"""
import collections, fcntl, os, select, struct, sys, time

TUNSETIFF, TUN_WITHOUT_INFO = 0x400454CA, 0x1001
QUEUE_SECONDS = 2


class Direction:
    def __init__(self, name):
        self.name = name
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_INFO))
        self.free_at = 0
        self.flying = collections.deque()

    def take(self, now):
        packet = os.read(self.device, 2048)
        dropped = self.free_at - now > QUEUE_SECONDS
        if not dropped:
            self.free_at = max(self.free_at, now) + len(packet) / bytes_a_second
            self.flying.append((self.free_at + delay_seconds, packet))
        ports = struct.unpack("!HH", packet[20:24])
        print(f"{time.time():.3f}", self.name, packet[9], *ports, len(packet), "dropped" * dropped, file=trace)


bytes_a_second, delay_seconds = float(sys.argv[1]) * 125, float(sys.argv[2]) / 2000
trace = open(sys.argv[3], "w", buffering=1)
down, up = Direction("down"), Direction("up")
while True:
    due = [way.flying[0][0] - time.monotonic() for way in (down, up) if way.flying]
    ready = select.select([down.device, up.device], [], [], max(0, min(due, default=1)))[0]
    for way, other in ((down, up), (up, down)):
        if way.device in ready:
            way.take(time.monotonic())
        while way.flying and way.flying[0][0] <= time.monotonic():
            os.write(other.device, way.flying.popleft()[1])
