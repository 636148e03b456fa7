package muster.hub.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import muster.io.disk.DiskFile;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.DamagedException;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rot is mended, reported as damage or reported as doubt. It is never passed over. */
class StoreDamageTest {
  private static final int HEADER_BYTES = 80;
  private static final Damage ONE_RECORD = new Damage(1, 0, 130, 131);

  private final MemoryDisk disk = new MemoryDisk(3);
  private final StoreWorkload workload = new StoreWorkload(3);
  private final List<Event> events = new ArrayList<>();
  private Store store;

  /** Two logs of 200 records in several segments, and a short one that is written last. */
  @BeforeEach
  void fill() throws IOException {
    store = Stores.open(disk);
    for (int round = 0; round < 20; round++) {
      workload.grow(store, 1, 10);
      workload.grow(store, 2, 10);
      Stores.commitAll(store);
    }
    workload.grow(store, 3, 2);
    Stores.commitAll(store);
    store.listen(events::add);
  }

  @Test
  void aReadFindsARottenRecordAndRestoreMendsIt() throws IOException {
    rot(ONE_RECORD);
    Branch branch = store.branches(1).getFirst();

    assertThat(branch.read(0, 200, Integer.MAX_VALUE)).hasSize(130);
    assertThatThrownBy(() -> branch.read(130, 200, 1)).isInstanceOf(DamagedException.class);
    assertThat(events).containsExactly(new Event.DamageFound());
    assertThat(store.damage()).containsExactly(ONE_RECORD);
    workload.twin().assertHashesHeldBy(store);

    workload.restore(store, ONE_RECORD);
    workload.twin().assertHeldBy(store);
    store.commit();
    workload.resume(Stores.open(disk.afterPowerCut()), store.mark());
  }

  @Test
  void aStartFindsARottenRecordThatItReplays() throws IOException {
    rot(ONE_RECORD);

    Store restarted = Stores.open(disk.afterPowerCut());

    assertThat(restarted.damage()).containsExactly(ONE_RECORD);
    workload.twin().assertHashesHeldBy(restarted);
  }

  @Test
  void whatTheScrubberFindsIsRememberedAcrossARestart() throws IOException {
    store.checkpoint();
    rot(ONE_RECORD);

    Stores.scrubAll(store);
    store.maintain();

    assertThat(store.damage()).containsExactly(ONE_RECORD);
    assertThat(Stores.open(disk.afterPowerCut()).damage()).containsExactly(ONE_RECORD);
  }

  @Test
  void theScrubberFindsRotThatTheCacheHidesFromReads() throws IOException {
    Stores.scrubAll(store);
    String segment = Stores.segments(disk).get(1);
    disk.rotUnderCache(segment, HEADER_BYTES);
    workload.twin().assertHeldBy(store);

    Stores.scrubAll(store);

    assertThat(store.damage()).singleElement().matches(damage -> damage.to() == damage.from() + 1);
  }

  @Test
  void theScrubberMendsATreePageThatHasRottedUnderTheCache() throws IOException {
    store.checkpoint();
    byte[] good = disk.readAll("tree");
    disk.rotUnderCache("tree", 100);

    Stores.scrubAll(store);
    store.checkpoint();

    assertThat(disk.afterPowerCut().readAll("tree")).isEqualTo(good);
  }

  @Test
  void damageIsNamedByTheBranchThatOwnsItAndFollowsARenumbering() throws IOException {
    Branch fork = workload.append(store, 1, store.branches(1).getFirst(), 150, 40);
    workload.grow(store, 3, 40);
    Stores.commitAll(store);
    rot(new Damage(1, 0, 149, 151));
    rot(new Damage(1, 1, 150, 151));

    assertThatThrownBy(() -> fork.read(149, 190, 1)).isInstanceOf(DamagedException.class);
    assertThat(store.damage())
        .containsExactly(new Damage(1, 0, 149, 150), new Damage(1, 1, 150, 151));

    workload.forget(store, new Damage(1, 0, 150, 151));
    assertThat(store.damage()).containsExactly(new Damage(1, 0, 149, 151));
    workload.forget(store, store.damage().getFirst());
    workload.twin().assertHeldBy(store);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aLostSegmentBelowTheCheckpointIsOnlyDamage(int index) throws IOException {
    store.close();
    disk.delete(Stores.segments(disk).get(index));

    store = Stores.open(disk);
    assertThat(store.damage()).hasSize(2);
    workload.twin().assertHashesHeldBy(store);

    store.damage().forEach(damage -> workload.restore(store, damage));
    store.commit();
    workload.resume(Stores.open(disk.afterPowerCut()), store.mark());
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "tree", "synced", "reserve"})
  void anyFileButASegmentMayBeLost(String name) throws IOException {
    store.maintain();
    store.close();

    disk.delete(name);

    workload.resume(Stores.open(disk), store.mark());
  }

  @Test
  void aRottenTreeIsMendedWhileTheStoreRuns() throws IOException {
    store.checkpoint();
    byte[] sound = disk.readAll("tree");
    for (int offset = 0; offset < sound.length; offset += 1000) {
      disk.rot("tree", offset);
    }

    workload.twin().assertHeldBy(store);

    store.checkpoint();
    assertThat(disk.readAll("tree")).isEqualTo(sound);
  }

  @Test
  void rotInBothTheTreeAndATableEndsInARebuildAndDoubt() throws IOException {
    store.checkpoint();
    disk.rot("tree", 5);
    String first = Stores.segments(disk).getFirst();
    overwrite(first, 0, new byte[HEADER_BYTES]);

    assertThatThrownBy(() -> store.branches(1).getFirst().node(0, 0))
        .isInstanceOf(DamagedException.class);
    assertThatThrownBy(store::maintain).hasMessageContaining("restart the hub");
    assertThat(Stores.open(disk.afterPowerCut()).unsure()).isTrue();
  }

  @Test
  void aZeroedHeaderInTheMiddleIsNotTakenForATornTail() throws IOException {
    String last = Stores.segments(disk).getLast();
    workload.grow(store, 3, 1);
    store.commit();
    assertThat(Stores.segments(disk)).last().isEqualTo(last);
    overwrite(last, 0, new byte[512]);

    Store restarted = Stores.open(disk.afterPowerCut());

    assertThat(restarted.unsure()).isTrue();
    assertThat(restarted.branches(1).getFirst().size()).isGreaterThan(100);
  }

  @Test
  void rotInTheLastBatchIsNotTakenForATearThoughItHasASectorOfZeros() throws IOException {
    byte[] mark = "a photograph".getBytes(UTF_8);
    byte[] blob = Arrays.copyOf(mark, 2048);
    workload.begin(
        store, 4, FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, blob));
    store.commit();
    disk.rot(mark);

    Store restarted = Stores.open(disk.afterPowerCut());

    assertThat(restarted.branches(4)).hasSize(1);
    assertThat(restarted.damage()).containsExactly(new Damage(4, 0, 0, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 512})
  void norIsALastBatchThatLosesItsHeaderWhenASlotOfSyncedHasRotted(int slot) throws IOException {
    String last = Stores.segments(disk).getLast();
    int start = disk.readAll(last).length;
    workload.grow(store, 3, 1);
    store.commit();
    assertThat(Stores.segments(disk)).last().isEqualTo(last);
    overwrite(last, start, new byte[HEADER_BYTES]);
    disk.rot("synced", slot + 4);

    assertThat(Stores.open(disk.afterPowerCut()).unsure()).isTrue();
  }

  @Test
  void aSyncedFileThatCannotBeWrittenIsReplaced() throws IOException {
    workload.grow(store, 3, 1);
    long before = disk.calls();
    store.commit();
    long callsOfACommit = disk.calls() - before;
    workload.grow(store, 3, 1);
    disk.failCall(disk.calls() + callsOfACommit - 1);

    assertThat(store.commit()).isTrue();
    workload.twin().assertHeldBy(Stores.open(disk.afterPowerCut()));
  }

  @Test
  void aLostTableCostsOnlyTheLogsThatItHeld() throws IOException {
    String first = Stores.segments(disk).getFirst();
    disk.rot(first, disk.readAll(first).length - 2);

    Store restarted = Stores.open(disk.afterPowerCut());

    assertThat(restarted.unsure()).isTrue();
    assertThat(restarted.branches(2).getFirst().size()).isLessThan(200);
    assertThat(restarted.branches(3).getFirst().read(0, 2, 1000))
        .isEqualTo(workload.twin().log(3).getFirst());
  }

  @Test
  void garbageAfterTheLastBatchIsCutOff() throws IOException {
    String last = Stores.segments(disk).getLast();
    int size = disk.readAll(last).length;
    byte[] garbage = new byte[3000];
    new SplittableRandom(1).nextBytes(garbage);
    overwrite(last, size, garbage);

    workload.resume(Stores.open(disk), store.mark());

    assertThat(disk.readAll(last)).hasSize(size);
  }

  @Test
  void doubtLastsUntilItsClearingIsDurableAndNewDamageBringsItBack() throws IOException {
    store.maintain();
    disk.delete(Stores.segments(disk).getLast());
    assertThat(Stores.open(disk).unsure()).isTrue();
    store = Stores.open(disk);

    store.clearUnsure();
    assertThat(store.unsure()).isFalse();
    assertThat(Stores.open(disk.afterPowerCut()).unsure()).isTrue();
    store.commit();
    assertThat(Stores.open(disk.afterPowerCut()).unsure()).isFalse();

    disk.delete(Stores.segments(disk).getFirst());
    assertThat(Stores.open(disk).unsure()).isTrue();
  }

  @Test
  void noFlippedBitAnywhereGoesUnnoticed() throws IOException {
    MemoryDisk small = new MemoryDisk(4);
    StoreWorkload writes = new StoreWorkload(4);
    Store written = Stores.open(small);
    for (int count : List.of(33, 1, 2, 1)) {
      writes.grow(written, 1, count);
      written.commit();
      if (count == 33) {
        written.checkpoint();
      }
    }
    int doubts = 0;
    for (String name : small.list()) {
      for (int offset = 0; offset < small.readAll(name).length; offset += 3) {
        MemoryDisk rotten = small.afterPowerCut();
        rotten.rot(name, offset);
        doubts += isUnsureOrWhole(Stores.open(rotten), writes.twin()) ? 1 : 0;
      }
    }
    assertThat(doubts).as("flips in the three tables after the checkpoint").isBetween(100, 300);
  }

  /** Returns whether the store is unsure. If not, it must be whole once its damage is restored. */
  private static boolean isUnsureOrWhole(Store opened, Twin twin) {
    if (!opened.unsure()) {
      for (Damage damage : opened.damage()) {
        List<FieldRecord> log = twin.log(damage.unit()).getFirst();
        opened.restore(damage, log.subList((int) damage.from(), (int) damage.to()));
      }
      twin.assertHeldBy(opened);
    }
    return opened.unsure();
  }

  private void rot(Damage range) throws IOException {
    for (FieldRecord record : workload.records(range)) {
      Stores.rot(disk, record);
    }
  }

  private void overwrite(String name, long offset, byte[] bytes) throws IOException {
    try (DiskFile file = disk.open(name)) {
      file.write(offset, bytes);
      file.sync();
    }
  }
}
