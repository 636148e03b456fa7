package model;
import java.util.*;
import java.nio.ByteBuffer;
import java.util.function.*;
import muster.client.datagram.*;
import muster.cli.cluster.ClusterPlan;
import muster.client.outbox.Outbox;
import muster.lab.disk.MemoryDisk;
import muster.proof.codec.Bytes;
import muster.proof.crypto.*;
import muster.proof.log.*;
import muster.proof.roster.*;
import muster.proof.tree.*;
import muster.protocol.*;
import muster.protocol.hub.HubNode;
import muster.protocol.node.*;
import muster.protocol.prove.Prover;
import muster.protocol.replica.*;
import muster.protocol.unit.*;
import muster.protocol.view.*;
import muster.protocol.wire.*;

/** The real hub and unit state machines in virtual time, with the real datagram circuits, over links with one FIFO queue each way, and no CPU cost. */
public class Model {
  static final Map<String, Double> P = new HashMap<>(); static { System.getProperties().forEach((k, v) -> { try { P.put((String) k, Double.parseDouble((String) v)); } catch (NumberFormatException e) {} }); }
  static double p(String k, double d) { Double v = P.get(k); return v == null ? d : v; }
  static final int N = (int) p("hubs", 60), U = (int) p("units", 900), BEHIND = (int) p("behind", 0), RETURNING = (int) p("returning", 1), WITHHOLD = (int) p("withhold", 0), DOWN = (int) p("down", 0);
  static final double RATE = p("rate", 20000), SECS = p("secs", 14), FROM = p("from", 5), KILL = p("kill", 1e9), START = p("start", p("thin", 0) > 0 ? 4 : 1), RAMP = p("ramp", p("thin", 0) > 0 ? 0.01 : 2), COLLAPSE = p("collapse", 1e9), SILENT = p("silent", 1e9), BACK = p("back", 1e9);
  static final SplittableRandom R = new SplittableRandom((long) p("seed", 1));
  static final class Ev implements Comparable<Ev> { long t, n; Runnable r; public int compareTo(Ev o) { return t != o.t ? Long.compare(t, o.t) : Long.compare(n, o.n); } }
  static final PriorityQueue<Ev> Q = new PriorityQueue<>(); static long now, seq;
  static void at(long t, Runnable r) { Ev e = new Ev(); e.t = Math.max(t, now); e.n = seq++; e.r = r; Q.add(e); }
  static Moment moment() { return new Moment(now * 1000, 1_800_000_000_000L + now / 1000); }
  static final Map<String, long[]> BYTES = new TreeMap<>(); static long payload;
  static boolean measuring() { return now >= FROM * 1e6 && now < SECS * 1e6; }
  static class Box { long frozen; Tally tally = new Tally(); long overflow, worstQueue, queueSum, queueN, packets, bare, delay, jitter, upBusy, downBusy, sent, got; double loss, up, down; boolean dead;
    void link(double d, double j, double l, double u, double dn) { delay = (long) (d * 1000); jitter = (long) (j * 1000); loss = l / 100; up = u / 8; down = dn / 8; } }
  static final long QUEUE = (long) (p("queue", 250) * 1000); static final boolean REORDER = p("reorder", 0) > 0;
  static void count(String kind, long bytes) { if (measuring()) { long[] c = BYTES.computeIfAbsent(kind, k -> new long[2]); c[0] += bytes; c[1]++; } }
  static long wireIn; static final Map<Long, Message> SENT = new HashMap<>(); static long tags;
  static final Secrets SECRETS = new Secrets(new byte[32], new byte[32]);
  static Parcel parcel(Message m, boolean ordered, boolean guarded) { return new Parcel(Wire.encode(m), ordered, guarded); }
  static final class Line { Box a, b; Line other; Circuit c; long last, wakeAt = Long.MAX_VALUE, probedAt = -9_000_000, skew; boolean closed, soon;
    Line(Box a, Box b, Consumer<Message> deliver) { this.a = a; this.b = b; skew = R.nextLong(1L << 30); c = new Circuit(0, SECRETS, a.tally, this::transmit, m -> { Message x = Wire.decode(m); at(now, () -> deliver.accept(x)); }); }
    long ms() { return now / 1000 + skew; }
    void transmit(ByteBuffer x) { if (closed || a.dead) return; byte[] bytes = new byte[x.remaining()]; x.get(bytes); int wire = bytes.length + 28;
      if (measuring()) { a.queueSum += Math.max(0, a.upBusy - now); a.queueN++; a.packets++; if (bytes.length < 50) a.bare++; }
      a.worstQueue = Math.max(a.worstQueue, a.upBusy - now);
      if (a.upBusy - now > QUEUE) { a.overflow++; return; }
      long out = a.upBusy = Math.max(a.upBusy, now) + (long) (wire / a.up); a.sent += wire; if (R.nextDouble() < a.loss) return;
      long t = out + a.delay + R.nextLong(a.jitter + 1); if (!REORDER) t = last = Math.max(last + 1, t);
      at(t, () -> { if (b.downBusy - now > QUEUE) { b.overflow++; return; } b.downBusy = Math.max(b.downBusy, now) + (long) (wire / b.down); b.got += wire; if (b instanceof Hub) { if (measuring()) wireIn += wire; if (bytes.length < 50) count(a instanceof Hub ? "bare" : "unitBare", wire); }
        Runnable take = new Runnable() { public void run() { if (now < b.frozen) { at(b.frozen, this); return; } if (!other.closed && !b.dead) { other.c.receive(ByteBuffer.wrap(bytes), other.ms()); other.soon(); } } }; if (b.downBusy - now < 1000 && b.downBusy - now <= wire / b.down + 1) at(b.downBusy, take); else at(b.downBusy, take); }); }
    void soon() { if (!soon) { soon = true; at(now / 1500 * 1500 + 1500, () -> { soon = false; poll(); }); } }
    void poll() { if (closed || a.dead) return; if (now < a.frozen) { at(a.frozen, this::poll); return; } c.poll(ms()); long due = c.dueAtMillis(); if (due == Long.MAX_VALUE) return; long t = Math.max(now + 1000, (due - skew) * 1000); if (t < wakeAt || wakeAt <= now) { wakeAt = t; at(t, () -> { if (wakeAt == t) poll(); }); } }
    void probe() { if (now - probedAt >= 1_000_000) { probedAt = now; c.probe(ms()); soon(); } }
    void send(Parcel x) { if (!c.offer(x, ms())) throw new IllegalStateException("backlog"); soon(); } }
  static final class Msg { Runnable r; long at; boolean waiting; }
  static final class Pipe { Box a, b; ArrayDeque<Msg> q = new ArrayDeque<>(); long last, lastSend = -1_000_000; boolean closed; int stuck;
    Pipe(Box a, Box b) { this.a = a; this.b = b; }
    long rtt() { return a.delay + b.delay + (a.jitter + b.jitter) / 2; }
    long resend(long trigger) { long t = trigger + rtt() + rtt() / 8; while (R.nextDouble() < a.loss) t += rtt() * 5 / 4 + 10_000; return t + a.delay + a.jitter / 2; }
    void send(int bytes, String kind, Runnable r) {
      if (closed || a.dead) return;
      int packets = (bytes + 26 + 1447) / 1448; long wire = bytes + 26 + 52L * packets, acks = 52L * ((packets + 1) / 2);
      long out = a.upBusy = Math.max(a.upBusy, now) + (long) (wire * (1 + a.loss) / a.up); b.upBusy = Math.max(b.upBusy, now) + (long) (acks / b.up);
      a.sent += wire; b.sent += acks; b.got += wire; if (b instanceof Hub) { count("tcp" + kind, wire); if (measuring()) wireIn += wire; }
      long in = b.downBusy = Math.max(b.downBusy, now) + (long) (wire / b.down);
      if (stuck > 0) { for (Msg m : q) if (m.waiting) settle(m, resend(out)); }
      Msg m = new Msg(); m.r = r; m.at = Math.max(out, in) + a.delay + (a.jitter == 0 ? 0 : R.nextLong(a.jitter)); q.add(m);
      boolean alone = packets == 1 && out - lastSend > rtt(); lastSend = out; boolean tail = false;
      for (int i = 0; i < packets; i++) if (R.nextDouble() < a.loss) { if (i == packets - 1) tail = true; else m.at = Math.max(m.at, resend(out)); }
      if (tail) { m.waiting = true; stuck++; at(out + 2 * rtt() + (alone ? 200_000 : 0), () -> { if (m.waiting) settle(m, now + a.delay); }); } else at(m.at, this::drain);
    }
    void settle(Msg m, long t) { m.waiting = false; stuck--; m.at = Math.max(m.at, t); at(m.at, this::drain); }
    void drain() { while (!q.isEmpty() && !q.peek().waiting && q.peek().at <= now) { Msg m = q.poll(); if (!closed && !b.dead) m.r.run(); } }
  }
  /** One unit's log, of which every hub holds a prefix. */
  static final class Log { List<FieldRecord> records = new ArrayList<>(); List<List<Hash>> levels = new ArrayList<>(); List<Hash> roots = new ArrayList<>(List.of(Merkle.EMPTY)); Peaks peaks = Peaks.EMPTY;
    void add(FieldRecord r) { records.add(r); Hash h = r.leafHash(); peaks = peaks.append(h); roots.add(null);
      for (int l = 0; ; l++) { if (levels.size() == l) levels.add(new ArrayList<>()); List<Hash> x = levels.get(l); x.add(h); if (x.size() % 2 == 1) break; h = Merkle.node(x.get(x.size() - 2), h); } }
    Hash node(int l, long i) { return levels.get(l).get((int) i); }
    Peaks[] cached = new Peaks[32];
    Peaks peaks(long s) { Peaks c = cached[(int) s & 31]; return c != null && c.size() == s ? c : (cached[(int) s & 31] = Peaks.of(this::node, s)); }
    Hash root(long s) { Hash h = roots.get((int) s); if (h == null) roots.set((int) s, h = peaks(s).root()); return h; } }
  static final Map<Long, Log> LOGS = new HashMap<>();
  record Br(Log log, long unit, long size, Seal seal, Hash root) implements Branch {
    public int id() { return 0; } public int parent() { return -1; } public long forkAt() { return 0; }
    public Peaks peaks() { return log.peaks(size); } public Hash rootAt(long s) { return log.root(s); } public Hash node(int l, long i) { return log.node(l, i); }
    public List<FieldRecord> read(long f, long t, int max) { int e = (int) f, b = 0; while (e < t && b < max) b += log.records.get(e++).encodedSize(); return List.copyOf(log.records.subList((int) f, e)); } }
  static final class Hub extends Box implements Replica {
    int id; HubNode node; HubView view; Map<Long, List<Branch>> logs = new HashMap<>(); long checkAt, mark, synced, syncAt = -1_000_000, wake, held; boolean syncing;
    Line[] lines = new Line[N]; Pipe[] live = new Pipe[N], bulk = new Pipe[N]; Map<Long, Link> sessions = new HashMap<>(); List<Cover> covers = new ArrayList<>();
    public List<Long> units() { return List.copyOf(logs.keySet()); } public List<Branch> branches(long u) { return logs.getOrDefault(u, List.of()); }
    public Branch append(Branch base, long start, List<FieldRecord> rs, Seal seal, Hash root) { long u = seal.head().unit(); Br b = new Br(LOGS.get(u), u, start + rs.size(), seal, root); logs.put(u, List.of(b)); mark++; held += rs.size(); return b; }
    public List<Damage> damage() { return List.of(); } public void restore(Damage d, List<FieldRecord> r) {} public void forget(Damage d) {} public boolean unsure() { return false; } public void clearUnsure() {}
    public Map<String, Bytes> notes() { return Map.of(); } public void putNote(String n, Bytes v) { mark++; } public long mark() { return mark; } public long unsyncedBytes() { return 0; }
    void from(int hub, Message m) { if (m instanceof PeerMessage.Bundle b && !b.forwardTo().isEmpty()) { handle(new Event.ToRelay(b)); m = b.forwardedTo(List.of()); } handle(new Event.FromPeer(hub, m)); }
    boolean withholds() { return WITHHOLD > 0 && now > 6e6 && (id == 1 || id == 4 || id == 9 || id == 19 || id == 21 || id == 30); }
    void send(int to, Pipe[] lane, Message m, int size) { if (withholds() && m.carriesRecords() || m.carriesRecords() && upBusy - now > 5_000_000) return;
      if (lane[to] != null) lane[to].send(size, m.getClass().getSimpleName(), () -> HUBS[to].from(id, m)); }
    void handle(Event e) { if (dead || node == null) return; if (now < frozen) { at(frozen, () -> handle(e)); return; }
      for (Effect f : node.handle(e, moment())) switch (f) {
        case Effect.ToPeers s -> { Message m = s.message(); int size = size(m); boolean relayed = m instanceof PeerMessage.Bundle b && !b.forwardTo().isEmpty(); Parcel x = Glue.parcel(m);
          for (int h : s.hubs()) if (lines[h] != null && lines[h].c.isUseful()) { if (withholds() && m.carriesRecords()) continue; count(relayed ? "ToRelay" : m instanceof PeerMessage.Bundle b && b.runs().isEmpty() ? "Asks" : m.getClass().getSimpleName(), size); lines[h].send(x); } else { send(h, live, m, size); if (lines[h] != null && (m.carriesRecords() || p("early", 1) > 0)) lines[h].probe(); } }
        case Effect.Serve s -> { Message m = new Donor(this).answer(s.pull()); send(s.hub(), s.pull().lane() == Lane.BULK ? bulk : live, m, size(m)); }
        case Effect.ToUnit s -> { Link l = sessions.get(s.session()); if (l != null) { if (id == 0) count("h0ToUnit" + s.message().getClass().getSimpleName(), 60L * size(s.message())); l.toUnit.send(parcel(s.message(), true, s.message() instanceof HubMessage.Receipts)); if (s.message() instanceof HubMessage.Crowded) crowded++; if (s.message() instanceof HubMessage.Refused r) { refusals++; at(now + 100_000, () -> l.unit.handle(new UnitEvent.Closed(l.id, "refused"))); } } }
        case Effect.WakeAt w -> { long n = ++wake; at(w.monotonicNanos() / 1000 + 100, () -> { if (wake == n) handle(new Event.Tick()); }); }
        case Effect.Publish v -> { view = v.view(); if (!covers.isEmpty() && now >= checkAt) { checkAt = now + live[id == 0 ? 2 : 0].rtt() / 12; boolean[] stop = {false}; covers.removeIf(c -> { if (stop[0]) return false; boolean done = c.check(this); stop[0] = c.current < 0; return done; }); } }
        default -> {} }
      if (mark > synced && !syncing) { syncing = true; at(syncAt + (long) (p("spacing", 10) * 1000), () -> { syncAt = now; long m = mark; at(now + 1000, () -> { syncing = false; synced = m; handle(new Event.Synced(m)); }); }); } } }
  static int size(Message m) { if (m instanceof PeerMessage.Pulled x) return x.runs().stream().mapToInt(Run::byteSize).sum() + 8; return Wire.encode(m).length; }
  static final class Link { long id, session, sends; Unit unit; Hub hub; Pipe up, down; Line toHub, toUnit; List<Message> early = new ArrayList<>(); }
  static final class Rec { Unit unit; long due, saved = -1; int position; }
  static final class Cover { int hub; Unit unit; Rec rec; Moment asked; long proved = -1, current = -1;
    boolean check(Hub h) { if (current < 0 && muster.protocol.prove.Cheap.current(h.view, asked.monotonicNanos())) current = now;
      if (current >= 0 && h.view.holdings().sizeAt(UnitId.ordinal(unit.id)) > rec.position) { proved = now + 15_000; return true; } return false; } }
  static final class Unit extends Box { long id, wake, wakeAt = -1; int index; Outbox outbox; UnitNode node; Map<Long, Link> links = new HashMap<>(); ArrayDeque<Rec> open = new ArrayDeque<>();
    void handle(UnitEvent e) { for (UnitEffect f : node.handle(e, moment())) switch (f) {
      case UnitEffect.Dial d -> { if (now > 2e6) dials++; Link l = new Link(); l.id = d.link(); l.unit = this; l.hub = HUBS[d.hub().id()]; l.session = seq++; links.put(l.id, l); l.up = new Pipe(this, l.hub); l.down = new Pipe(l.hub, this);
        l.toHub = new Line(this, l.hub, m -> handle(new UnitEvent.Received(l.id, m))); l.toUnit = new Line(l.hub, this, m -> l.hub.handle(new Event.FromUnit(l.session, m))); l.toHub.other = l.toUnit; l.toUnit.other = l.toHub;
        boolean dead = l.hub.dead || l.hub.node == null || silent;
        at(now + (dead ? 1 : 2) * l.up.rtt(), () -> { if (dead) { handle(new UnitEvent.Closed(l.id, "down")); return; } if (l.up.closed) return; l.hub.sessions.put(l.session, l); l.hub.handle(new Event.UnitUp(l.session, id)); List<Message> x = l.early; l.early = null; x.forEach(m -> send(l, m)); }); }
      case UnitEffect.Send s -> { Link l = links.get(s.link()); if (l != null) { if (l.early != null) l.early.add(s.message()); else send(l, s.message()); } }
      case UnitEffect.HangUp h -> { Link l = links.remove(h.link()); if (l != null) { l.up.closed = l.down.closed = l.toHub.closed = l.toUnit.closed = true; at(now + delay, () -> { if (l.hub.sessions.remove(l.session) != null) l.hub.handle(new Event.UnitDown(l.session)); }); } }
      case UnitEffect.Report r -> { while (!open.isEmpty() && open.peek().position < r.progress().saved()) open.poll().saved = now; }
      case UnitEffect.WakeAt w -> { long t = w.monotonicMillis() * 1000; if (wakeAt <= now || t < wakeAt) { wakeAt = t; long n = ++wake; at(t + 100, () -> { if (wake == n) handle(new UnitEvent.Tick()); }); } }
      default -> {} } }
    boolean silent; void send(Link l, Message m) { if (m instanceof Message.Ping) return; count("FromUnits", size(m)); l.toHub.send(parcel(m, true, true)); } }
  static final Hub[] HUBS = new Hub[N]; static final Unit[] UNITS = new Unit[U]; static final List<Rec> RECS = new ArrayList<>(); static final List<Cover> COVERS = new ArrayList<>(); static int crowded, dials, refusals;
  static double[] cumulative(int n, double s) { double[] c = new double[n]; double t = 0; for (int i = 0; i < n; i++) c[i] = t += Math.pow(i + 1, -s); for (int i = 0; i < n; i++) c[i] /= t; return c; }
  static int pick(double[] c, double x) { int i = Arrays.binarySearch(c, x); return Math.min(c.length - 1, i < 0 ? -i - 1 : i); }
  static final double[] UW = cumulative(U, 0.8); static int lastBytes;
  static FieldRecord record() { double k = R.nextDouble(), lo = k < .5 ? 250 : k < .8 ? 500 : 250, hi = k < .5 ? 1000 : k < .8 ? 2000 : 1100; lastBytes = (int) (lo * Math.pow(hi / lo, R.nextDouble()));
    return FieldRecord.of("supply", "k" + R.nextInt(50000), Op.LOG, 1_800_000_000_000L, "", List.of(), "12".getBytes(), new byte[lastBytes]); }
  static void make() { try { Unit u = UNITS[pick(UW, R.nextDouble())]; FieldRecord r = record(); Log log = LOGS.get(u.id); Rec rec = new Rec(); rec.unit = u; rec.due = now; rec.position = log.records.size(); log.add(r); u.open.add(rec);
      u.outbox.append(List.of(r).iterator(), null); at(now + 1000, () -> { try { u.outbox.sync(); } catch (Exception x) { throw new RuntimeException(x); } u.handle(new UnitEvent.Tick()); });
      if (measuring()) { payload += lastBytes; if (!u.silent) RECS.add(rec); if (!u.silent && R.nextDouble() < p("covers", 100) / RATE) { Hub h = HUBS[R.nextInt(N)]; if (!h.dead && !h.withholds() && !returning(h.id) && !(h.id == 1 && COLLAPSE < 1e9 && p("skip1", 0) > 0) && !(h.id == 0 && KILL < 1e9)) { Cover c = new Cover(); c.hub = h.id; c.unit = u; c.rec = rec; c.asked = moment(); COVERS.add(c); h.covers.add(c); } } }
      if (now < SECS * 1e6) at(now + (long) (R.nextExponential() * 1e6 / (RATE * (now > p("floodAt", 1e9) * 1e6 && now < p("floodTo", 0) * 1e6 ? p("flood", 1) : 1) * Math.clamp((now / 1e6 - START) / RAMP, 0.05, 1))), Model::make); } catch (Exception x) { throw new RuntimeException(x); } }
  static boolean returning(int h) { return BEHIND > 0 && h >= N / 2 && h < N / 2 + RETURNING; }
  static void start(Hub h, ClusterPlan plan, Run enrol, Hash cluster) { h.dead = false; h.synced = h.mark; h.node = new HubNode(new HubSetup(cluster, plan.keyOf("h" + h.id), enrol, true, false, R.split()), h, moment()); h.handle(new Event.Tick());
    for (Hub o : HUBS) if (o != h && o.node != null && !o.dead) { h.live[o.id] = new Pipe(h, o); h.bulk[o.id] = new Pipe(h, o); o.live[h.id] = new Pipe(o, h); o.bulk[h.id] = new Pipe(o, h);
      Line x = h.lines[o.id] = new Line(h, o, m -> h.from(o.id, m)), y = o.lines[h.id] = new Line(o, h, m -> o.from(h.id, m)); x.other = y; y.other = x; h.handle(new Event.PeerUp(o.id)); o.handle(new Event.PeerUp(h.id)); } }
  static String pct(List<Long> v) { if (v.isEmpty()) return "-"; Collections.sort(v); return v.get(v.size() / 2) / 1000 + "/" + v.get(v.size() * 9 / 10) / 1000 + "/" + v.get(v.size() * 99 / 100) / 1000; }
  static long took(long t, long due) { return t < 0 ? 99_999_000 : t - due; }
  public static void main(String[] a) throws Exception {
    boolean thin = p("thin", 0) > 0; double[] hw = cumulative(N, 0.7);
    ClusterPlan plan = ClusterPlan.of(ClusterPlan.loopback(N, 1), U, (int) p("crashes", Quorum.defaultCrashes(N)), (int) p("liars", 1)).withSecret(Hash.ZERO, 1).withHomes(i -> { int h = pick(hw, i * 0.618034 % 1); return List.of(h, (h + 1) % N, (h + 2) % N); });
    Run enrol = plan.signedRoster(); Roster roster = Roster.of(enrol.records()); Log rl = new Log(); enrol.records().forEach(rl::add); LOGS.put(0L, rl); roster.units().forEach(u -> LOGS.put(u.id(), new Log()));
    FieldRecord[] pool = new FieldRecord[4096]; long behindBytes = 0; for (int i = 0; i < pool.length; i++) pool[i] = record();
    for (int i = 0; i < BEHIND; i++) { FieldRecord r = pool[R.nextInt(pool.length)]; behindBytes += r.encodedSize(); LOGS.get(roster.units().get(pick(UW, R.nextDouble())).id()).add(r); }
    for (int i = 0; i < N; i++) { Hub h = HUBS[i] = new Hub(); h.id = i; h.dead = true; if (!thin) h.link(p("delay", 40), 4, p("loss", 1), p("up", 300), p("dn", 300)); else { boolean wide = (i + N - (int) p("wideFrom", 0)) % N < p("wide", 10); h.link(p("delay", 150), 40, p("loss", 5), wide ? p("wideUp", 50) : p("up", 5), wide ? 50 : p("dn", 20)); }
      if (i >= 20 && i < 20 + p("slow", 0)) h.link(40, 4, 1, 30, 60);
      if (!returning(i)) for (UnitInfo u : roster.units()) { Log l = LOGS.get(u.id()); int n = l.records.size(); if (n > 0) h.append(null, 0, l.records, Seal.of(Head.sign(roster.cluster(), plan.keyOf("h0"), new Entry(u.id(), n, l.root(n)), 1)), l.root(n)); } }
    for (Hub h : HUBS) if (h.id < N - DOWN) at(returning(h.id) ? (long) (p("returnAt", FROM) * 1e6) : R.nextLong(100_000), () -> start(h, plan, enrol, roster.cluster()));
    SharedChecks checks = new SharedChecks();
    for (int i = 0; i < U; i++) { Unit u = UNITS[i] = new Unit(); UnitInfo info = roster.units().get(i); u.id = info.id(); if (!thin) u.link(10, 4, p("loss", 1), 20, 50); else u.link(50, 40, 3, .5, 1);
      MemoryDisk disk = new MemoryDisk(i); if (LOGS.get(u.id).peaks.size() > 0) Outbox.startAt(disk, u.id, LOGS.get(u.id).peaks); u.outbox = Outbox.open(disk, u.id, 0); u.node = new UnitNode(plan.keyOf("u" + i), roster, u.outbox, checks); at(150_000, () -> u.handle(DOWN > 0 ? new UnitEvent.Tick() : new UnitEvent.UseHubs(info.homes()))); }
    if (RATE > 0) at((long) (START * 1e6), Model::make);
    if (KILL < 1e9) at((long) (KILL * 1e6), () -> { Hub h = HUBS[0]; h.dead = true; at(now + 42_000, () -> { for (Hub o : HUBS) o.handle(new Event.PeerDown(0)); for (Link l : h.sessions.values()) l.unit.handle(new UnitEvent.Closed(l.id, "reset")); }); });
    if (p("stalls", 0) > 0) for (Hub h : HUBS) for (double t = R.nextExponential() / p("stalls", 0); t < SECS; t += R.nextExponential() / p("stalls", 0)) at((long) (t * 1e6), () -> h.upBusy = Math.max(h.upBusy, now) + (long) (Math.min(200, R.nextExponential() * 35) * 1000));
    if (COLLAPSE < 1e9) at((long) (COLLAPSE * 1e6), () -> HUBS[1].up = 5 / 8.0);
    if (SILENT < 1e9) for (int i = 100; i < 200; i++) { Unit u = UNITS[i]; at((long) (SILENT * 1e6), () -> { u.silent = true; for (Link l : List.copyOf(u.links.values())) { l.toHub.closed = l.toUnit.closed = true; if (l.hub.sessions.remove(l.session) != null) l.hub.handle(new Event.UnitDown(l.session)); u.links.remove(l.id); u.handle(new UnitEvent.Closed(l.id, "cut")); } }); at((long) (BACK * 1e6), () -> u.silent = false); }
    if (p("backlog", 0) > 0) at(2_000_000, () -> { try { for (int n = 0; n < RATE * p("backlog", 0); n++) { Unit u = UNITS[pick(UW, R.nextDouble())]; if (u.silent) { FieldRecord r = record(); LOGS.get(u.id).add(r); u.outbox.append(List.of(r).iterator(), null); u.outbox.sync(); u.handle(new UnitEvent.Tick()); } } } catch (Exception x) { throw new RuntimeException(x); } });
    if (p("gaps", 0) > 0) for (long t = 8_000_000; t < SECS * 1e6; t += 2_000_000) at(t, () -> { StringBuilder o = new StringBuilder("gaps t" + now / 1000000); for (Unit u : UNITS) { long[] z = Arrays.stream(HUBS).mapToLong(h -> h.branches(u.id).isEmpty() ? 0 : h.branches(u.id).get(0).size()).toArray(); long[] y = z.clone(); Arrays.sort(y);
      long old = RECS.stream().filter(r -> r.unit == u && r.due < now - 3_000_000).count(); if (y[0] < old) { int top = 0; while (z[top] != y[N - 1]) top++; o.append(" u" + UnitId.ordinal(u.id) + ":" + y[0] + "/" + y[N / 2] + "/" + y[N - 1] + "@h" + top + "x" + Arrays.stream(z).filter(v -> v < old).count()); } } System.out.println(o.substring(0, Math.min(600, o.length())) + " open " + ((Map<?,?>) Glue.get(HUBS[30].node, "puller.open")).size() + " donorq " + ((Collection<?>) Glue.get(HUBS[0].node, "donors.waiting")).size() + " " + ((Collection<?>) Glue.get(HUBS[1].node, "donors.waiting")).size()); });
    if (p("jump", -1) >= 0) { List<Box> who = new ArrayList<>(); for (Hub h : HUBS) if (h.id >= p("jfrom", 0) && h.id < p("jhubs", N)) who.add(h); if (p("junits", 0) > 0) who.addAll(List.of(UNITS));
      for (Box h : who) { long d = h.delay, j = h.jitter; double l = h.loss, u = h.up; at((long) (p("jump", 0) * 1e6), () -> { h.delay = (long) (p("jdelay", 300) * 1000); h.jitter = (long) (p("jjitter", 20) * 1000); h.loss = p("jloss", 5) / 100; if (h instanceof Hub) h.up = p("jup", u * 8) / 8; }); at((long) ((p("jump", 0) + p("jfor", 1000)) * 1e6), () -> { h.delay = d; h.jitter = j; h.loss = l; h.up = u; }); } }
    if (p("pauses", 0) > 0) for (int k = 0; k < 40; k++) { long t = (long) (p("pauses", 0) * 1e6) + k * 250_000; at(t, () -> HUBS[0].frozen = t + 150_000); }
    if (p("freezes", 0) > 0) for (Hub h : HUBS) if (h.id % 4 == 0) for (double t = R.nextExponential() / p("freezes", 0); t < SECS; t += R.nextExponential() / p("freezes", 0)) at((long) (t * 1e6), () -> h.frozen = Math.max(h.frozen, now + (long) (Math.min(200, R.nextExponential() * 60) * 1000)));
    long[] lastSent = new long[N], lastGot = new long[N], sent0 = new long[N], sent1 = new long[N]; at((long) (FROM * 1e6), () -> { for (Hub h : HUBS) sent0[h.id] = h.sent; }); at((long) (SECS * 1e6), () -> { for (Hub h : HUBS) sent1[h.id] = h.sent; });
    if (System.getProperty("watch") != null) for (long t = 1_000_000; t < SECS * 1e6; t += 1_000_000) at(t, () -> { StringBuilder o = new StringBuilder("t" + now / 1000000); int full = 0; for (Hub h : HUBS) if (h.worstQueue > 150_000) full++; if (now > 3e6) for (Hub h : HUBS) if (h.worstQueue > 240_000) o.append("\n    h" + h.id + " " + Glue.peek(h.node));
      for (String w : System.getProperty("watch").split(",")) { Hub h = HUBS[Integer.parseInt(w)]; o.append(String.format(" | h%d up %.1f dn %.1f q%d %s u%d", h.id, (h.sent - lastSent[h.id]) * 8e-6, (h.got - lastGot[h.id]) * 8e-6, h.worstQueue / 1000, Glue.peek(h.node) + " cw " + Glue.get(h.lines[(h.id + 1) % N].c, "window.bytes") + (h.lines[(h.id + 1) % N].c.isUseful() ? "" : "TCP"), h.sessions.size())); lastSent[h.id] = h.sent; lastGot[h.id] = h.got; } for (Hub h : HUBS) h.worstQueue = 0; System.out.println(o + " full " + full); });
    StringBuilder progress = new StringBuilder(); long[] doneAt = {0};
    if (BEHIND > 0) for (long t = 0; t < SECS * 1e6; t += 250_000) { long tt = t; at(t, () -> { long least = Arrays.stream(HUBS).filter(h -> returning(h.id)).mapToLong(h -> h.held).min().orElse(0); if (tt % (long) (p("every", 4) * 1e6) == 0) progress.append(least / 1000).append("k "); if (doneAt[0] == 0 && least >= HUBS[2].held - RATE / 2) doneAt[0] = now; }); }
    for (long t = 0; t < (SECS + 10) * 1e6; t += 1_000_000) { String x = "" + t / 1000000; at(t, () -> System.setProperty("T", x)); }
    while (!Q.isEmpty() && Q.peek().t < (SECS + p("settle", 1.5)) * 1e6) { Ev e = Q.poll(); now = e.t; e.r.run(); }
    List<Long> r2p = new ArrayList<>(), cur = new ArrayList<>(), prov = new ArrayList<>(), ack = new ArrayList<>(); TreeMap<Long, List<Long>> bySec = new TreeMap<>();
    for (Rec r : RECS) { ack.add(took(r.saved, r.due)); bySec.computeIfAbsent(r.due / (long) (p("every", 1) * 1e6), k -> new ArrayList<>()).add(took(r.saved, r.due)); }
    for (Cover c : COVERS) { r2p.add(Math.max(took(c.rec.saved, c.rec.due), took(c.proved, c.rec.due))); cur.add(took(c.current, c.rec.due)); prov.add(took(c.proved, c.rec.due)); }
    double secs = SECS - FROM; int up = N - DOWN; long total = wireIn;
    System.out.printf("r2p %s ack %s current %s proved %s (p50/90/99 ms, %d covers) wire %.3f dials %d refusals %d%n", pct(r2p), pct(ack), pct(cur), pct(prov), COVERS.size(), total / (double) up / payload, dials, refusals);
    BYTES.forEach((k, c) -> { if (c[0] > total / 1000) System.out.printf("%s %.3f (%.0f/s) ", k, c[0] / (double) up / Math.max(1, payload), c[1] / secs / up); });
    System.out.printf("%nup Mbit/s: "); for (int i : new int[] {0, 1, 2, 5, 10, 15, 25, N / 2, N - 1 - DOWN}) if (i < N) System.out.printf("h%d %.2f ", i, (sent1[i] - sent0[i]) * 8 / secs / 1e6);
    System.out.printf(" packets/s %.0f bare %.0f overflow %d stale %d crowded %d queue ms %.0f%n", Arrays.stream(HUBS).mapToLong(h -> h.packets).sum() / secs / N, Arrays.stream(HUBS).mapToLong(h -> h.bare).sum() / secs / N, Arrays.stream(HUBS).mapToLong(h -> h.overflow).sum(), Arrays.stream(HUBS).mapToLong(h -> h.tally.messagesDropped()).sum(), crowded, Arrays.stream(HUBS).mapToLong(h -> h.queueSum).sum() / 1000.0 / Arrays.stream(HUBS).mapToLong(h -> h.queueN).sum());
    TreeMap<Long, List<Long>> proofs = new TreeMap<>(); for (Cover c : COVERS) proofs.computeIfAbsent(c.rec.due / (long) (p("every", 1) * 1e6), k -> new ArrayList<>()).add(took(c.proved, c.rec.due)); System.out.print("proved p99 by time: "); proofs.values().forEach(v -> System.out.print(pct(v).split("/")[2] + " ")); System.out.print("\nack p99 by time: ");
    bySec.values().forEach(v -> System.out.print(pct(v).split("/")[2] + " ")); System.out.print("\nack p50 by time: "); bySec.values().forEach(v -> System.out.print(pct(v).split("/")[0] + " ")); System.out.println();
    if (BEHIND > 0) System.out.printf("caught up after %.1f s; the link's minimum is %.1f s; %s%n", doneAt[0] / 1e6 - p("returnAt", FROM), behindBytes * 8 / p("dn", 300) / 1e6, progress);
  }
}
