package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.file.ProofFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An outsider who checks a proof file sees the doubts that its maker was shown. */
class ProofFileDoubtsTest {
  @TempDir private static Path temp;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp);
    String row = "{'kind':'stock','key':'water','op':'add','value':5,'id':'import:%016x:0'}";
    cluster.saveInVersion1(0, row.formatted(1));
    cluster.saveInVersion1(
        1, row.formatted(1), "{'kind':'stock','key':'fuel','op':'add','value':7}");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"--key,water", "--prefix,wa", "--prefix,''"})
  void aDoubledSumIsInDoubtAlsoAfterAFullAudit(String option, String keys) {
    assertThat(verified(option, keys))
        .contains("IN DOUBT", "recomputed from the records", "water 10", "may count twice");
  }

  @Test
  void aCleanSumBesideItIsNot() {
    assertThat(verified("--key", "fuel")).contains("fuel 7").doesNotContainIgnoringCase("doubt");
  }

  @ParameterizedTest
  @CsvSource({"--key,water", "--prefix,''"})
  void aFileWhoseDoubtsAreCutOffStillSaysThatItHasSome(String option, String keys)
      throws IOException {
    verified(option, keys);
    ProofFile whole = ProofFile.fromBytes(Files.readAllBytes(temp.resolve("stock.proof")));
    Path cut =
        Files.write(
            temp.resolve("cut.proof"),
            new ProofFile(whole.proof(), whole.reads().subList(0, 1)).toBytes());

    assertThat(muster("verify", cut, "--trust", cluster.folder.trust()).out()).contains("IN DOUBT");
  }

  private static String verified(String option, String keys) {
    Path hub = cluster.folder.hub(0);
    Path file = temp.resolve("stock.proof");
    muster("query", hub, "--kind", "stock", option, keys, "--fresh", "60s", "-o", file)
        .exitedWith(0);
    return muster("verify", file, "--trust", cluster.folder.trust(), "--audit", hub, "--full")
        .exitedWith(0)
        .out();
  }
}
