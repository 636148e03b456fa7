package muster.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import muster.io.disk.FolderDisk;
import muster.lab.history.Observation.MachineUse.Cores;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Observation.Reached;
import muster.lab.history.Read.Purpose;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final History.Origin ORIGIN =
      new History.Origin(
          new ClusterFacts(List.of(5L, 9L), 3, 4, 30_000),
          17,
          1,
          2,
          0,
          "real",
          List.of(2),
          List.of(0, 1));
  private static final List<Entry> ROSTER = List.of(new Entry(0, 2, Hash.of(new byte[1])));
  private static final List<Observation> FIRST =
      List.of(
          new Observation.Opened(-1, 1, 0, -3, false),
          new Observation.Began(4, 1, 0, 0, Long.MIN_VALUE),
          new Reached(90, 1, Stage.SAVED, 70, ShortHash.NONE),
          new Proved(80, 0, ROSTER, new int[] {3, 70}, List.of(), 11, 300_000, 900),
          new Read(
              Purpose.QUERY,
              2,
              new Read.Key("road", "k1"),
              70,
              71,
              1_500,
              new Read.Answered(Read.Label.COMPLETE, 0, 40, 31, -8)),
          new Read(Purpose.COVER, 2, new Read.Covering(1, 6), 70, 99, 0, new Read.Skipped()));
  private static final List<Observation> SECOND =
      List.of(
          new Reached(95, 1, Stage.SAVED, 12, 44),
          new Observation.Ended(96, 1, 71),
          new Proved(
              99, 1, ROSTER, new int[] {2, 0}, List.of(new Observation.Tip(1, 12, 44)), 5, 1, 1),
          new Read(Purpose.AUTHOR, 2, new Read.Log(1, 6), 70, 70, 9, new Read.Rejected("no")),
          new Read(Purpose.FINAL, 2, new Read.Nothing(), 70, 70, 9, new Read.Failed("é")),
          new Read(Purpose.COMPARE, 2, new Read.Nothing(), 70, 70, 9, new Read.Unproved()),
          new Observation.Started(100, 2, 1.5, 0.25, 3, 2e8),
          new Observation.Usage(100, 2, 1, 2, 3),
          new Observation.Metered(100, 2, Map.of("live_bytes", 7L, "up_queue_ms", 0L)),
          new Observation.MachineUse(
              100, 4.5, true, new Cores(8, 9), new Cores(6, 7), new Cores(2, 3), 1, 2, 3, 4),
          new Observation.Audited(101, 2, true, ""),
          new Observation.Alive(102, true));

  @TempDir Path folder;

  private byte[] written() throws IOException {
    try (HistoryFile file = HistoryFile.create(FolderDisk.at(folder), ORIGIN)) {
      file.append(FIRST);
      file.append(SECOND);
    }
    return Files.readAllBytes(HistoryFile.in(folder).getLast());
  }

  @Test
  void everyKindOfObservationComesBack() throws IOException {
    History history = HistoryFile.read(written());

    assertThat(history.origin()).isEqualTo(ORIGIN);
    assertThat(history.observations())
        .usingRecursiveComparison()
        .isEqualTo(List.of(FIRST, SECOND).stream().flatMap(List::stream).toList());
  }

  @Test
  void aFileCutAnywhereKeepsItsWholeChunks() throws IOException {
    byte[] whole = written();
    for (int length = 0; length < whole.length; length++) {
      History history = HistoryFile.read(Arrays.copyOf(whole, length));
      assertThat(history == null ? 0 : history.observations().size()).isIn(0, FIRST.size());
    }
    assertThat(HistoryFile.read(Arrays.copyOf(whole, whole.length - 1)).observations())
        .hasSameSizeAs(FIRST);
  }

  @Test
  void damageBeforeTheLastChunkIsRefused() throws IOException {
    byte[] bytes = written();
    bytes[12] ^= 1;
    assertThatThrownBy(() -> HistoryFile.read(bytes)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aSecondStartLeavesTheFirstFileAlone() throws IOException {
    byte[] first = written();
    HistoryFile.create(FolderDisk.at(folder), ORIGIN).close();

    assertThat(HistoryFile.in(folder))
        .hasSize(2)
        .first()
        .satisfies(file -> assertThat(file).hasBinaryContent(first));
  }
}
