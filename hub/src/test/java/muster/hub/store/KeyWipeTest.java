package muster.hub.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.tree.Peaks;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Extent;
import muster.testkit.KeyedRecords;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Orders to erase, on a store whose disk fails. */
class KeyWipeTest {
  private static final long UNIT = 1L << 32;
  private static final Erasures ORDERS =
      new Erasures(Set.of(ErasedKey.of("casualty", "p1")), Map.of("casualty", 3L));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<FieldRecord> records = new ArrayList<>();
  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void aPowerCutAtAnyCallLeavesNoDamageAndTheNextStartFinishes() throws IOException {
    filled(120).close();
    for (int call = 0; ; call++) {
      MemoryDisk dying = disk.afterPowerCut();
      Store store = Stores.open(dying);
      dying.dieAtCall(dying.calls() + call);
      boolean done = wipe(store, ORDERS);

      MemoryDisk after = dying.afterPowerCut();
      assertThat(!done || keysLeft(after).equals(kept())).isTrue();
      Store again = Stores.open(after);
      Stores.scrubAll(again);
      assertThat(again.status().badSpans()).as("cut at %d", call).isZero();
      assertThat(wipe(again, ORDERS)).isTrue();
      assertOnlyTheRightKeysAreLeft(again, after);
      if (done) {
        return;
      }
    }
  }

  @Test
  void aFailedCallIsMadeGoodBeforeTheOrderCountsAsDone() throws IOException {
    filled(60).close();
    for (int call = 0; call < 300; call++) {
      MemoryDisk failing = disk.afterPowerCut();
      Store store = Stores.open(failing);
      failing.failCall(failing.calls() + call);
      wipe(store, ORDERS);
      assertThat(wipe(store, ORDERS)).isTrue();
      assertThat(keysLeft(failing)).as("failure at %d", call).isEqualTo(kept());
    }
  }

  @Test
  void noErasedKeyIsReadOrStoredFromTheMomentOfTheOrder() throws IOException {
    Store store = filled(10);
    store.erase(ORDERS);
    assertThat(readKeys(store)).isEqualTo(kept());
    assertThat(wipe(store, ORDERS)).isTrue();
    append(store, 10);
    assertOnlyTheRightKeysAreLeft(store, disk);
  }

  @Test
  void keysAreFoundWhereverOneByteHasRotted() throws IOException {
    filled(12).close();
    String segment = Stores.segments(disk).getFirst();
    byte[] sound = disk.readAll(segment);
    BatchHeader first = BatchHeader.parse(sound, 0, 0);
    for (int[] offsets :
        new int[][] {
          {5, 45}, {(int) first.end() - 9},
        }) {
      for (boolean replayed : new boolean[] {false, true}) {
        MemoryDisk rotten = disk.afterPowerCut();
        Arrays.stream(offsets).forEach(offset -> rotten.rot(segment, offset));
        if (replayed) {
          rotten.delete(Checkpoint.NAME);
        }
        assertThat(wipe(Stores.open(rotten), ORDERS)).isTrue();
        assertThat(keysLeft(rotten)).as("%d, %s", offsets[0], replayed).isEqualTo(kept());
      }
    }
  }

  @Test
  void keysGoFromRecordsThatWereGivenUpAndFromRunsBeyondAGap() throws IOException {
    Store store = filled(8);
    Branch branch = store.branches(UNIT).getFirst();
    Encoder run = new Encoder();
    new Run(0, null, records, branch.seal()).write(run);
    store.putNote("before", Bytes.utf8("it"));
    Extent extent = store.putExtent(run.toByteArray());
    store.forget(new Damage(UNIT, 0, 1, 8));
    Stores.commitAll(store);

    assertThat(wipe(store, ORDERS)).isTrue();
    assertThat(keysLeft(disk)).isEqualTo(kept());
    assertThat(withKeys(Decoder.whole(store.extent(extent), Run::read).records()))
        .isEqualTo(kept());
  }

  @Test
  void noBadSectorAmongRecordsThatWereGivenUpStopsTheWipe() throws IOException {
    Erasures all = new Erasures(Set.of(), Map.of("casualty", Long.MAX_VALUE));
    // Each shift moves the slots, so that some begin just after a sector, and some lie across two.
    for (int shift = 0; shift < 320; shift += 7) {
      records.clear();
      MemoryDisk spoilt = new MemoryDisk(shift);
      Store store = Stores.open(spoilt);
      append(store, List.of(KeyedRecords.entry("casualty", "p0", 0, 200 + shift, random)));
      append(store, 40);
      store.forget(new Damage(UNIT, 0, 1, 41));
      Stores.commitAll(store);
      String segment = Stores.segments(spoilt).getFirst();
      spoilt.spoil(segment, BadSectors.SECTOR_BYTES);

      assertThat(wipe(store, all)).as("shifted by %d", shift).isTrue();
      try (DiskFile file = spoilt.open(segment)) {
        file.write(BadSectors.SECTOR_BYTES, new byte[BadSectors.SECTOR_BYTES]);
        file.sync();
      }
      assertThat(keysLeft(spoilt)).isEmpty();
    }
  }

  @Test
  void aSectorThatCanBeReadAgainIsSearchedAtTheNextStart() throws IOException {
    Erasures all = new Erasures(Set.of(), Map.of("casualty", Long.MAX_VALUE));
    Store store = Stores.open(disk);
    append(store, 40);
    while (Stores.segments(disk).size() < 2) {
      append(store, 40);
    }
    store.forget(new Damage(UNIT, 0, 1, records.size()));
    Stores.commitAll(store);
    String segment = Stores.segments(disk).getFirst();
    int sector = BadSectors.SECTOR_BYTES;
    byte[] unread = Arrays.copyOfRange(disk.readAll(segment), sector, 2 * sector);
    disk.spoil(segment, sector);
    assertThat(wipe(store, all)).isTrue();
    MemoryDisk later = disk.afterPowerCut();
    try (DiskFile file = later.open(segment)) {
      file.write(sector, unread);
      file.sync();
    }

    assertThat(wipe(Stores.open(later), all)).isTrue();
    assertThat(keysLeft(later)).isEmpty();
  }

  @Test
  void syncsThatFailForAWhileLeaveNoKeyThatOnlySeemsWiped() throws IOException {
    filled(60).close();
    for (int call = 0; call < 300; call++) {
      MemoryDisk failing = disk.afterPowerCut();
      Store store = Stores.open(failing);
      store.erase(ORDERS);
      Stores.commitAll(store);
      failing.failCall(failing.calls() + call);
      wipe(store, ORDERS);
      failing.setSyncsFail(true);
      wipe(store, ORDERS);
      failing.setSyncsFail(false);
      assertThat(wipe(store, ORDERS)).isTrue();
      assertThat(keysLeft(failing)).as("failure at %d", call).isEqualTo(kept());
    }
  }

  @Test
  void keysGoFromTheFileThatRefusedTheirBatch() throws IOException {
    for (int call = 0; call < 8; call++) {
      Store store = filled(4);
      disk.failCall(disk.calls() + call);
      append(store, 12);
      Stores.commitAll(store);
      disk.failCall(-1);

      assertThat(
              wipe(
                  store,
                  new Erasures(
                      Set.of(ErasedKey.of("casualty", "p1"), new ErasedKey(0, call)),
                      ORDERS.expiries())))
          .isTrue();
      assertThat(keysLeft(disk)).as("failure at %d", call).isEqualTo(kept());
      store.close();
    }
  }

  @Test
  void aRefusedBatchIsCutOffAgainIfTheSyncOfThatCutFailed() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      records.clear();
      MemoryDisk failing = new MemoryDisk(seed);
      Store store = Stores.open(failing);
      append(store, 4);
      failing.setSyncsFail(true);
      append(store, 12);
      failing.setSyncsFail(false);
      store.erase(ORDERS);
      Stores.commitAll(store);
      failing.setSyncsFail(true);
      assertThat(wipe(store, ORDERS)).isFalse();
      failing.setSyncsFail(false);

      assertThat(wipe(seed % 2 == 0 ? store : Stores.open(failing), ORDERS)).isTrue();
      assertThat(keysLeft(failing)).as("disk %d", seed).isEqualTo(kept());
    }
  }

  @Test
  void aCutThatFailedBeforeARestartIsMadeAgainOnAFullDisk() throws IOException {
    Erasures orders = new Erasures(ORDERS.keys(), Map.of());
    for (int run = 0; run < 200; run++) {
      records.clear();
      MemoryDisk failing = new MemoryDisk(run);
      Store store = Stores.open(failing);
      append(store, 1);
      failing.setSyncsFail(true);
      append(store, 12);
      failing.setSyncsFail(false);
      store.erase(orders);
      Stores.commitAll(store);
      failing.failCall(failing.calls() + run % 20);
      wipe(store, orders);
      failing.failCall(-1);
      Store restarted = Stores.open(failing);
      restarted.erase(orders);
      Stores.commitAll(restarted);
      failing.setFull(true);

      if (!wipe(restarted, orders)) {
        failing.setFull(false);
        assertThat(wipe(restarted, orders)).isTrue();
      }
      assertThat(keysLeft(failing)).as("run %d", run).noneMatch(one -> one.key().equals("p1"));
    }
  }

  @Test
  void aSegmentWithNoKeyToWipeNeedsNoRoom() throws IOException {
    Erasures orders = new Erasures(Set.of(ErasedKey.of("casualty", "nobody")), Map.of());
    Store store = filled(120);
    store.erase(orders);
    Stores.commitAll(store);
    store.maintain();
    disk.setFull(true);

    assertThat(wipe(store, orders)).isTrue();
  }

  @Test
  void anOrderIsNotDoneWhileARecordIsTooDamagedToSayWhoseItIs() throws IOException {
    filled(8).close();
    disk.rot(Arrays.copyOf(records.get(7).toArray(), 24));
    for (boolean mended : new boolean[] {true, false}) {
      MemoryDisk rotten = disk.afterPowerCut();
      Store store = Stores.open(rotten);
      assertThat(wipe(store, ORDERS)).isFalse();
      assertThat(keysLeft(rotten)).doesNotContain(records.get(4));

      if (mended) {
        store.restore(store.damage().getFirst(), records.subList(7, 8));
      } else {
        store.forget(store.damage().getFirst());
      }
      assertThat(wipe(store, ORDERS)).isTrue();
      assertThat(keysLeft(rotten)).isEqualTo(kept());
    }
  }

  @Test
  void aBlobThatLooksLikeAnErasedRecordIsLeftAlone() throws IOException {
    Store store = Stores.open(disk);
    byte[] blob = KeyedRecords.entry("casualty", "p1", 9, 40, random).toArrayWithKey();
    append(
        store,
        List.of(FieldRecord.of("file", "f", Op.LOG, 9, "", List.of(), "1".getBytes(UTF_8), blob)));
    store.close();
    String segment = Stores.segments(disk).getFirst();
    disk.rot(segment, disk.readAll(segment).length - 9);

    Store again = Stores.open(disk);
    assertThat(wipe(again, ORDERS)).isTrue();
    assertThat(LogsOnDisk.readAll(again.branches(UNIT).getFirst())).isEqualTo(records);
  }

  @Test
  void aLaterOrderReadsOnlyTheSegmentsThatHaveItsKeys() throws IOException {
    Store store = filled(600);
    append(store, List.of(KeyedRecords.entry("casualty", "once", 9, 40, random)));
    long start = disk.calls();
    assertThat(wipe(store, new Erasures(Set.of(ErasedKey.of("casualty", "nobody")), Map.of())))
        .isTrue();
    long first = disk.calls() - start;

    assertThat(wipe(store, new Erasures(Set.of(ErasedKey.of("casualty", "once")), Map.of())))
        .isTrue();
    assertThat(disk.calls() - start - first).isLessThan(first / 2);
    assertThat(keysLeft(disk)).isEqualTo(records.subList(0, 600));
  }

  @Test
  void aCopyFromStripesGetsTheKeyThatHasSurvivedBesideTheDamage() throws IOException {
    filled(8).close();
    Stores.rot(disk, records.get(6));
    Store store = Stores.open(disk);
    Stores.scrubAll(store);

    FieldRecord mended =
        store.withStoredKey(store.damage().getFirst(), 6, records.get(6).withRecordKey(null));
    assertThat(mended.recordKey()).isEqualTo(records.get(6).recordKey());
  }

  @Test
  void aBackupThatIsCopiedOverTheFilesIsWipedAgain(@TempDir Path folder) throws IOException {
    Disk real = FolderDisk.at(folder);
    Path segment = folder.resolve(SegmentFiles.nameOf(0));
    byte[] backup;
    try (Store store = Stores.open(real)) {
      append(store, 8);
      backup = Files.readAllBytes(segment);
      assertThat(wipe(store, ORDERS)).isTrue();
    }
    Files.setLastModifiedTime(Files.write(segment, backup), FileTime.fromMillis(1));

    try (Store store = Stores.open(real)) {
      assertThat(wipe(store, ORDERS)).isTrue();
    }
    assertThat(KeyedRecords.withKeysOn(real, records)).isEqualTo(kept());
  }

  private Store filled(int count) throws IOException {
    Store store = Stores.open(disk);
    for (int left = count; left > 0; left -= 4) {
      append(store, Math.min(left, 4));
    }
    return store;
  }

  private void append(Store store, int count) {
    append(
        store,
        IntStream.range(records.size(), records.size() + count)
            .mapToObj(n -> KeyedRecords.entry("casualty", "p" + n % 3, n, 200, random))
            .toList());
  }

  private void append(Store store, List<FieldRecord> more) {
    int start = records.size();
    records.addAll(more);
    Entry end = Entry.of(UNIT, Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records)));
    Head head = Head.sign(Hash.ZERO, SigningKey.fromSeed(new byte[32]), end, 0);
    store.append(
        start == 0 ? null : store.branches(UNIT).getFirst(),
        start,
        more,
        Seal.of(head),
        end.root());
    Stores.commitAll(store);
  }

  private static boolean wipe(Store store, Erasures orders) {
    store.erase(orders);
    Stores.commitAll(store);
    for (boolean more = true; more; ) {
      more = store.wipe();
    }
    return store.wiped().equals(orders);
  }

  private void assertOnlyTheRightKeysAreLeft(Store store, MemoryDisk on) throws IOException {
    assertThat(keysLeft(on)).isEqualTo(kept());
    assertThat(readKeys(store)).isEqualTo(kept());
  }

  private List<FieldRecord> kept() {
    return records.stream()
        .filter(record -> !record.key().equals("p1") && record.timeMillis() >= 3)
        .toList();
  }

  private List<FieldRecord> keysLeft(MemoryDisk on) throws IOException {
    return KeyedRecords.withKeysOn(on.afterPowerCut(), records);
  }

  private static List<FieldRecord> readKeys(Store store) {
    return withKeys(LogsOnDisk.readAll(store.branches(UNIT).getFirst()));
  }

  private static List<FieldRecord> withKeys(List<FieldRecord> some) {
    return some.stream().filter(record -> record.recordKey() != null).toList();
  }
}
