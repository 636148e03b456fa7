package muster.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import muster.protocol.view.Holdings;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.Wire;

/** A hub and a unit that collude, and slip well-formed nonsense in among their real messages. */
final class Saboteur {
  private static final int REMEMBERED = 64;

  private final SimWorld world;
  private final RandomGenerator random;
  private final SimHub hub;
  private final SimUnit unit;
  private final Mutator mutator;

  /** Messages of every type that anyone has sent, to be replayed out of place. */
  private final List<Message> overheard = new ArrayList<>();

  private long sent;

  Saboteur(SimWorld world, SimHub hub, SimUnit unit) {
    this.world = world;
    this.random = world.random;
    this.hub = hub;
    this.unit = unit;
    this.mutator = new Mutator(world, hub, unit);
  }

  long sent() {
    return sent;
  }

  List<byte[]> tamper(Machine from, byte[] frame) {
    Message real = Wire.decode(frame);
    if (!(real instanceof InventoryUpdate)) {
      overheard.add(real);
      if (overheard.size() > REMEMBERED) {
        overheard.remove(random.nextInt(overheard.size()));
      }
    }
    if ((!from.equals(hub) && !from.equals(unit)) || random.nextBoolean()) {
      return List.of(frame);
    }
    List<byte[]> frames = new ArrayList<>();
    for (int i = from.equals(unit) ? 1 : random.nextInt(1, 4); i > 0; i--) {
      frames.addAll(wellFormed(real));
    }
    sent += frames.size();
    frames.add(random.nextBoolean() ? 0 : frames.size(), frame);
    return frames;
  }

  /** Has the hub sign each of its reports as if this entry were its roster. */
  List<byte[]> claimingRoster(Entry roster, Machine from, byte[] frame) {
    return claiming(new Standing(roster, 0, false, List.of(), List.of()), from, frame);
  }

  /** Has the hub sign each of its reports under this standing. */
  List<byte[]> claiming(Standing standing, Machine from, byte[] frame) {
    if (!from.equals(hub) || !(Wire.decode(frame) instanceof InventoryUpdate real)) {
      return List.of(frame);
    }
    Inventory inventory =
        resigned(real.inventory().fields(), standing, hub.view().holdings().frontier());
    return List.of(
        Wire.encode(new Message.StandingBody(standing)),
        Wire.encode(
            new InventoryUpdate(
                inventory, real.base(), real.growth(), real.spelled(), real.echo())));
  }

  /** Has the hub report these entries in place of a unit's. */
  List<byte[]> listing(SimUnit of, List<Entry> instead, Machine from, byte[] frame) {
    if (!from.equals(hub) || !(Wire.decode(frame) instanceof InventoryUpdate real)) {
      return List.of(frame);
    }
    Holdings held = hub.view().holdings();
    List<Entry> entries = new ArrayList<>(held.frontier().entries());
    entries.removeIf(entry -> entry.unit() == of.id);
    entries.addAll(instead);
    Inventory inventory =
        resigned(real.inventory().fields(), hub.view().standing(), Frontier.of(entries));
    return List.of(
        Wire.encode(
            new InventoryUpdate(inventory, real.base(), real.growth(), instead, real.echo())));
  }

  private List<byte[]> wellFormed(Message real) {
    try {
      List<byte[]> frames = forged(real).stream().map(Wire::encode).toList();
      frames.forEach(Wire::decode);
      return frames;
    } catch (IllegalArgumentException refused) {
      return List.of();
    }
  }

  private List<Message> forged(Message real) {
    int way = random.nextInt(8);
    Message other = overheard.get(random.nextInt(overheard.size()));
    return switch (real) {
      case InventoryUpdate report when way < 3 -> withInventedFrontier(report);
      case Append append when way < 3 -> List.of(new Append(farAhead(append.run()), true));
      case Bundle bundle when way < 3 -> List.of(underHugeHeads(bundle));
      default ->
          List.of(
              switch (way) {
                case 3 -> mutator.mutated(mutator.mutated(other));
                case 4 -> mutator.mutated(other);
                case 5 -> routed(random.nextBoolean() ? other : mutator.mutated(other));
                default -> mutator.mutated(real);
              });
    };
  }

  private Message routed(Message message) {
    return new Routed(List.of(world.anyHub().id, hub.id, world.anyHub().id), message);
  }

  /** A report whose signature, standing, sizes and entries all agree, and are untrue. */
  private List<Message> withInventedFrontier(InventoryUpdate real) {
    Holdings held = hub.view().holdings();
    List<Entry> entries = new ArrayList<>(held.frontier().entries());
    int index = random.nextInt(entries.size());
    Entry invented = mutator.mutated(entries.get(index));
    if (random.nextBoolean()) {
      entries.set(index, invented);
    } else if (random.nextBoolean()) {
      entries.add(invented);
    }
    long[] sizes = new long[held.count() + (random.nextInt(8) == 0 ? random.nextInt(-1, 3) : 0)];
    for (Entry entry : entries) {
      int ordinal = Math.floorMod(UnitId.ordinal(entry.unit()), sizes.length);
      sizes[ordinal] = Math.max(sizes[ordinal], random.nextInt(20) == 0 ? 0 : entry.size());
    }
    Encoder growth = new Encoder();
    Deltas.write(growth, sizes);
    Standing standing = hub.view().standing();
    standing = random.nextInt(4) == 0 ? mutator.mutated(standing) : standing;
    Inventory inventory = resigned(real.inventory().fields(), standing, Frontier.of(entries));
    return List.of(
        new Message.StandingBody(standing),
        new InventoryUpdate(inventory, 0, Bytes.of(growth.toByteArray()), entries, real.echo()));
  }

  private Inventory resigned(Inventory.Fields real, Standing standing, Frontier frontier) {
    return Inventory.sign(
        world.cluster,
        hub.key(),
        new Inventory.Fields(
            real.hub(),
            real.counter(),
            real.boot(),
            real.diskMark(),
            real.nonce(),
            real.timeMillis(),
            standing.hash(),
            frontier.root(),
            real.previous(),
            real.echoCount(),
            real.echoRoot()));
  }

  /** The same records, truly signed, beyond a gap that can never be filled. */
  private Run farAhead(Run run) {
    long start = Math.clamp(mutator.near(0), 1, Long.MAX_VALUE - run.records().size());
    Peaks before = Peaks.EMPTY.extend(start, tiles(0, start));
    Peaks after = before.appendAll(FieldRecord.leafHashes(run.records()));
    return new Run(start, before, run.records(), Seal.of(head(after)));
  }

  /** The rogue unit's real records, as prefixes of signed heads that nobody has the records of. */
  private Bundle underHugeHeads(Bundle real) {
    List<Run> runs = new ArrayList<>();
    for (Run run : real.runs()) {
      if (run.unit() == unit.id && world.truth.knows(run.head().entry())) {
        List<FieldRecord> records = world.truth.records(run.head().entry());
        long size = Math.max(run.end(), mutator.near(run.end()));
        List<Hash> tail = tiles(run.end(), size);
        Peaks whole = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records)).extend(size, tail);
        runs.add(new Run(run.start(), null, run.records(), new Seal(head(whole), run.end(), tail)));
      }
    }
    return new Bundle(real.origin(), real.counter(), runs, real.asks(), List.of());
  }

  private Head head(Peaks peaks) {
    return Head.sign(world.cluster, unit.key(), Entry.of(unit.id, peaks), mutator.near(0));
  }

  private List<Hash> tiles(long from, long to) {
    return Stream.generate(() -> Hash.random(random)).limit(Tiles.count(from, to)).toList();
  }
}
