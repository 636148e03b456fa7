package muster.protocol.inventory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Turn;
import muster.protocol.replica.Replica;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/** The inventories and standings that have come from each hub, this one included. */
public final class Witnesses {
  private static final String NOTE = "peers";
  private static final int NOTE_VERSION = 1;
  private static final long SAVE_EVERY_MILLIS = 5_000;
  private static final int STANDINGS_FOR_EACH_HUB = 4;

  /** A note holds 4 MiB. Only hundreds of loss notices, at each of many hubs, come near this. */
  private static final int MAX_NOTE_BYTES = 3 << 20;

  private final Replica replica;
  private final Turn turn;
  private final List<WitnessLog> logs = new ArrayList<>();
  private final Map<Integer, Deque<Standing>> standings = new HashMap<>();

  /** On disk, so that a hub's old disk is exposed even if all of its peers have restarted. */
  private final Map<Integer, Statement> saved;

  private final Map<Integer, VerifyingKey> keys = new HashMap<>();
  private long savedAtMillis;
  private @Nullable List<WitnessLog> snapshot;

  public Witnesses(int self, Replica replica, Turn turn) {
    logs.addAll(Collections.nCopies(self + 1, WitnessLog.EMPTY));
    this.replica = replica;
    this.turn = turn;
    this.savedAtMillis = turn.millis();
    this.saved = savedIn(replica);
  }

  /** By hub id, the last inventories that were written to disk. */
  public static Map<Integer, Statement> savedIn(Replica replica) {
    Map<Integer, Statement> saved = new TreeMap<>();
    Bytes note = replica.notes().get(NOTE);
    if (note != null) {
      Decoder in = new Decoder(note.toArray());
      in.version(NOTE_VERSION, "the peers' last inventories");
      in.list(Roster.MAX_HUBS, Statement::read).forEach(s -> saved.put(s.inventory().hub(), s));
    }
    return saved;
  }

  /**
   * Makes room for every hub that the roster has ever had, and forgets any that had its id on
   * another branch of the roster.
   */
  public void enrol(Roster roster) {
    while (logs.size() < roster.hubs().size()) {
      logs.add(WitnessLog.EMPTY);
      snapshot = null;
    }
    for (HubInfo hub : roster.hubs()) {
      if (!hub.key().equals(keys.put(hub.id(), hub.key()))) {
        clear(hub.id());
        standings.remove(hub.id());
        saved.computeIfPresent(hub.id(), (_, last) -> last.verifies(roster) ? last : null);
      }
    }
  }

  /** By hub id. The same list is returned until something changes. */
  public List<WitnessLog> all() {
    if (snapshot == null) {
      snapshot = List.copyOf(logs);
    }
    return snapshot;
  }

  public WitnessLog of(int hub) {
    return logs.get(hub);
  }

  void add(ReceivedInventory received, long maxAgeMillis) {
    logs.set(received.hub(), of(received.hub()).with(received, maxAgeMillis));
    snapshot = null;
  }

  /** Drops every inventory, since what was worked out about them rested on records now gone. */
  public void clear() {
    logs.replaceAll(_ -> WitnessLog.EMPTY);
    snapshot = null;
  }

  void clear(int hub) {
    logs.set(hub, WitnessLog.EMPTY);
    snapshot = null;
  }

  public void introduce(int hub, Standing standing) {
    Deque<Standing> known = standings.computeIfAbsent(hub, _ -> new ArrayDeque<>());
    known.remove(standing);
    known.addFirst(standing);
    if (known.size() > STANDINGS_FOR_EACH_HUB) {
      known.removeLast();
    }
  }

  /** One of a hub's recent standings, by its hash. */
  public @Nullable Standing standing(int hub, Hash hash) {
    Deque<Standing> known = standings.get(hub);
    if (known != null) {
      for (Standing standing : known) {
        if (standing.hash().equals(hash)) {
          return standing;
        }
      }
    }
    return null;
  }

  /** The last inventory seen from a hub, in this run or an earlier one. */
  public @Nullable Statement lastSeen(int hub) {
    ReceivedInventory newest = of(hub).newest();
    Statement old = saved.get(hub);
    boolean newer =
        newest != null && (old == null || newest.inventory().counter() > old.inventory().counter());
    return newer ? Objects.requireNonNull(newest).statement() : old;
  }

  public void tick() {
    if (turn.millis() - savedAtMillis >= SAVE_EVERY_MILLIS) {
      save();
    }
  }

  /** Writes each hub's last inventory to disk, if any says something new. */
  public void save() {
    savedAtMillis = turn.millis();
    boolean changed = false;
    for (int hub = 0; hub < logs.size(); hub++) {
      Statement last = lastSeen(hub);
      Statement old = saved.get(hub);
      if (last != null && (old == null || differs(old.inventory(), last.inventory()))) {
        saved.put(hub, last);
        changed = true;
      }
    }
    if (changed) {
      Encoder out = new Encoder().u8(NOTE_VERSION);
      out.list(smallestThatFit(), (statement, to) -> to.raw(statement));
      replica.putNote(NOTE, Bytes.of(out.toByteArray()));
    }
  }

  private List<byte[]> smallestThatFit() {
    List<byte[]> encoded = new ArrayList<>();
    for (Statement statement : saved.values()) {
      Encoder out = new Encoder();
      statement.write(out);
      encoded.add(out.toByteArray());
    }
    encoded.sort(Comparator.comparingInt(statement -> statement.length));
    for (long bytes = encoded.stream().mapToLong(s -> s.length).sum(); bytes > MAX_NOTE_BYTES; ) {
      bytes -= encoded.removeLast().length;
    }
    return encoded;
  }

  private static boolean differs(Inventory a, Inventory b) {
    return a.boot() != b.boot()
        || !a.stateRoot().equals(b.stateRoot())
        || !a.standing().equals(b.standing());
  }
}
