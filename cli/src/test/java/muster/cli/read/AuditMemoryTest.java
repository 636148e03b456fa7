package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import muster.io.disk.TemporaryScratch;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What lets a full audit work on logs that are larger than its heap. */
class AuditMemoryTest {
  @TempDir Path temp;

  @Test
  void aHotKeyWhoseRecordsHaveIdsAndNamesIsMergedInASmallHeap()
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process merge =
        new ProcessBuilder(
                java, "-Xmx48m", "-cp", classes, HotKey.class.getName(), temp.toString(), "400000")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(merge.getInputStream().readAllBytes(), UTF_8))
        .contains("400000 with 0 doubts");
    assertThat(merge.waitFor()).isZero();
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void aFolderThatCannotBeUsedIsNamed() {
    assertThatThrownBy(() -> new TemporaryScratch(temp.resolve("missing")).allocate(2 << 20))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("missing, so set TMPDIR");
  }

  private static Roster roster() {
    NewHub hub = new NewHub("h", "north", keyOf("hub"), "localhost", 1);
    Genesis genesis = new Genesis(keyOf("authority"), Hash.ZERO, 30_000, List.of(hub), 0, 0);
    return Roster.of(List.of(genesis.toRecord(0)));
  }

  private static VerifyingKey keyOf(String name) {
    return SigningKey.fromSeed(Hash.of(name.getBytes(UTF_8)).toArray()).verifyingKey();
  }

  /** Takes a folder and a number of records. */
  static final class HotKey {
    private HotKey() {}

    public static void main(String[] arguments) {
      Keys water = Keys.one("supply", "water");
      Query values = new Query.Values(water, Page.FIRST);
      Query doubts = new Query.Doubts(water, Page.FIRST, DoubtRules.THIRD);
      HeldRecords held =
          new HeldRecords(List.of(values, doubts), new TemporaryScratch(Path.of(arguments[0])));
      long unit = 1L << 32;
      HeldLog log = held.begin(unit);
      Peaks peaks = Peaks.EMPTY;
      for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
        Details named = Details.NONE.withName("WB-" + i);
        FieldRecord record =
            FieldRecord.of(
                "supply",
                "water",
                Op.ADD,
                i,
                "id-" + i,
                List.of(),
                new byte[] {'1'},
                new byte[0],
                named);
        held.add(log, record);
        peaks = peaks.append(record.leafHash());
      }
      FrontierRecords records =
          new FrontierRecords(held, Frontier.of(List.of(Entry.of(unit, peaks))), roster());
      Result.Sum sum = (Result.Sum) Merge.answer(values, records).results().getFirst();
      System.out.println(
          sum.total() + " with " + Merge.answer(doubts, records).results().size() + " doubts");
    }
  }
}
