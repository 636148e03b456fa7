package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Signature;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Seal;
import muster.proof.tree.HashTree;
import muster.proof.tree.Tiles;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;

/** Seeded writes to a replica, and the {@link Twin} that each mark should equal. */
final class StoreWorkload {
  private static final int UNITS = 3;

  private final SplittableRandom random;
  private final List<Twin> byMark = new ArrayList<>(List.of(Twin.EMPTY));

  StoreWorkload(long seed) {
    random = new SplittableRandom(seed);
  }

  Twin twin() {
    return byMark.getLast();
  }

  /** Checks that a store just opened holds exactly the writes up to its mark, and goes on there. */
  void resume(Store store, long syncedMark) {
    resumeUnchecked(store, syncedMark);
    twin().assertHeldBy(store);
  }

  /** Goes on from a store's mark without reading it, since its disk may be about to fail. */
  void resumeUnchecked(Store store, long syncedMark) {
    assertThat(store.mark()).isBetween(syncedMark, byMark.size() - 1L);
    byMark.subList((int) store.mark() + 1, byMark.size()).clear();
  }

  /** One write of any kind. */
  void write(Replica replica) {
    long unit = random.nextInt(UNITS);
    List<Branch> log = replica.branches(unit);
    Branch base = log.isEmpty() ? null : log.get(random.nextInt(log.size()));
    int count = random.nextInt(8) == 0 ? random.nextInt(1, 50) : random.nextInt(1, 4);
    int kind = random.nextInt(30);
    if (kind < 3) {
      note(replica, "note-" + random.nextInt(3), kind == 0 ? null : Bytes.of(bytes(300)));
    } else if (base == null || kind == 3) {
      append(replica, unit, null, 0, count);
    } else if (kind < 6) {
      append(replica, unit, base, random.nextInt((int) base.size()), count);
    } else if (kind == 6) {
      forget(replica, anyRange(base));
    } else if (kind == 7) {
      restore(replica, anyRange(base));
    } else {
      append(replica, unit, base, (int) base.size(), count);
    }
  }

  /** Adds records to a log's first branch. */
  Branch grow(Replica replica, long unit, int count) {
    Branch base = replica.branches(unit).stream().findFirst().orElse(null);
    return append(replica, unit, base, base == null ? 0 : (int) base.size(), count);
  }

  Branch append(Replica replica, long unit, Branch base, int start, int count) {
    List<FieldRecord> signed = new ArrayList<>();
    if (base != null) {
      signed.addAll(twin().log(unit).get(base.id()).subList(0, start));
    }
    int size = start + count;
    for (int beyond = random.nextInt(4) == 0 ? random.nextInt(9) : 0;
        signed.size() < size + beyond; ) {
      byte[] value = Long.toString(random.nextLong()).getBytes(StandardCharsets.UTF_8);
      signed.add(FieldRecord.of("kind", "key", Op.LOG, 1, "", List.of(), value, bytes(120)));
    }
    return append(replica, unit, base, start, size, signed);
  }

  /** Starts an empty log with one record. */
  void begin(Replica replica, long unit, FieldRecord record) {
    append(replica, unit, null, 0, 1, List.of(record));
  }

  private Branch append(
      Replica replica, long unit, Branch base, int start, int size, List<FieldRecord> signed) {
    HashTree tree = HashTree.of(FieldRecord.leafHashes(signed));
    Head head = head(new Entry(unit, signed.size(), tree.root()));
    Seal seal = new Seal(head, size, Tiles.of(tree, size, signed.size()));
    List<FieldRecord> held = signed.subList(0, size);
    Branch branch = replica.append(base, start, held.subList(start, size), seal, Twin.root(held));
    wrote(replica, twin().withBranch(unit, branch.id(), held));
    return branch;
  }

  void note(Replica replica, String name, Bytes value) {
    replica.putNote(name, value);
    wrote(replica, twin().withNote(name, value));
  }

  void restore(Replica replica, Damage damage) {
    replica.restore(damage, records(damage));
    wrote(replica, twin());
  }

  /** A rewind to the same place must leave the same log, so half are that. */
  void forget(Replica replica, Damage damage) {
    List<Branch> log = replica.branches(damage.unit());
    if (log.size() == 1 && damage.from() % 2 == 1) {
      replica.rewind(log.getFirst().seal().at(log.getFirst(), damage.from()));
    } else {
      replica.forget(damage);
    }
    wrote(replica, twin().without(damage.unit(), records(damage).getFirst()));
  }

  List<FieldRecord> records(Damage range) {
    return twin()
        .log(range.unit())
        .get(range.branch())
        .subList((int) range.from(), (int) range.to());
  }

  /** The store checks no signature, so any bytes that depend on the entry will do. */
  static Head head(Entry entry) {
    Signature signature = Signature.of(Arrays.copyOf(entry.root().toArray(), Signature.BYTES));
    return new Head(entry.unit(), entry.size(), entry.root(), 7 * entry.size(), signature);
  }

  private Damage anyRange(Branch branch) {
    long from = random.nextLong(branch.forkAt(), branch.size());
    return new Damage(branch.unit(), branch.id(), from, Math.min(from + 2, branch.size()));
  }

  private byte[] bytes(int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength)];
    random.nextBytes(bytes);
    return bytes;
  }

  private void wrote(Replica replica, Twin next) {
    assertThat(replica.mark()).isEqualTo(byMark.size());
    byMark.add(next);
  }
}
