package muster.proof.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  private static final byte[] NONE = {};

  private final TestCluster cluster = TestCluster.small();
  private final TestLog log = cluster.log(0).plus(LongStream.range(0, 37).toArray());

  private static FieldRecord add(String key, String value, byte[] blob) {
    return FieldRecord.of(
        "supply", key, Op.ADD, 0, "", List.of(), Bytes.utf8(value).toArray(), blob);
  }

  @Test
  void aRecordKeepsEveryFieldAndItsLeafCoversEveryByte() {
    RecordId older = new RecordId(log.unit(), 3, log.entry().root());
    byte[] bytes =
        FieldRecord.of(
                "road",
                "Київ",
                Op.SET,
                -5,
                "w-1",
                List.of(older),
                new byte[] {'1'},
                new byte[] {9, 8})
            .toArray();
    FieldRecord record = FieldRecord.fromBytes(bytes);
    assertThat(List.of(record.kind(), record.key(), record.requestId(), record.valueText()))
        .containsExactly("road", "Київ", "w-1", "1");
    assertThat(record.timeMillis()).isEqualTo(-5);
    assertThat(record.supersedes()).containsExactly(RecordId.parse(older.text()));
    assertThat(record.blob()).containsExactly(9, 8);
    for (int i = 0; i < bytes.length; i++) {
      byte[] changed = bytes.clone();
      changed[i] ^= 2;
      assertThat(leafOrZero(changed)).isNotEqualTo(record.leafHash());
    }
  }

  private static Hash leafOrZero(byte[] bytes) {
    try {
      return FieldRecord.fromBytes(bytes).leafHash();
    } catch (MalformedException _) {
      return Hash.ZERO;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-", "-0", "01", "+1", "1.0", "1e3", " 1", "\"1\""})
  void anAddTakesOnlyAPlainInteger(String value) {
    assertThatThrownBy(() -> add("k", value, NONE)).hasMessageContaining("whole number");
  }

  @Test
  void limitsAreExactAndNamed() {
    assertThat(add("k".repeat(1024), "-" + "9".repeat(100), NONE).key()).hasSize(1024);
    assertThatThrownBy(() -> add("k".repeat(1025), "1", NONE)).hasMessageContaining("key may be");
    assertThatThrownBy(() -> add("k", "9".repeat(101), NONE)).hasMessageContaining("100 digits");
    assertThatThrownBy(() -> add("k", "1", new byte[1 << 20])).hasMessageContaining("1 MiB");
    assertThatThrownBy(() -> add("\ud800", "1", NONE)).hasMessageContaining("Unicode");
  }

  @Test
  void aHeadHoldsForOneClusterKeyAndEntry() {
    Head head = log.seal().head();
    VerifyingKey key = log.key().verifyingKey();
    assertThat(head.verifies(cluster.id, key)).isTrue();
    assertThat(head.verifies(Hash.ZERO, key)).isFalse();
    assertThat(head.verifies(cluster.id, cluster.roster.authority())).isFalse();
    Head moved =
        new Head(head.unit() + 1, head.size(), head.root(), head.timeMillis(), head.signature());
    assertThat(moved.verifies(cluster.id, key)).isFalse();
  }

  @Test
  void aSealShrinksUsingOnlyWhatIsHeld() {
    Seal whole = log.seal();
    for (int held = 0; held <= log.size(); held++) {
      Seal seal = whole.at(log.tree(), held);
      HashTree onlyHeld = log.prefix(held).tree();
      for (int smaller = 0; smaller <= held; smaller++) {
        assertThat(seal.at(onlyHeld, smaller).seals(Peaks.of(onlyHeld, smaller))).isTrue();
      }
      assertThat(seal.seals(Peaks.of(log.prefix(held).plus(-1).tree(), held + 1))).isFalse();
    }
  }

  @Test
  void aRunIsSealedOnlyWithItsOwnRecords() {
    Peaks before = Peaks.of(log.tree(), 5);
    Seal seal = log.seal().at(log.tree(), 7);
    Run run = new Run(5, before, log.records().subList(5, 7), seal);
    Encoder out = new Encoder();
    run.write(out);
    assertThat(Decoder.whole(out.toByteArray(), Run::read)).isEqualTo(run);
    assertThat(run.sealedAfter(before)).isEqualTo(Peaks.of(log.tree(), 7));
    assertThat(new Run(5, before, run.records().reversed(), seal).sealedAfter(before)).isNull();
    assertThatThrownBy(() -> new Run(4, null, run.records(), seal))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void theStateRootDependsOnTheSetOfEntriesAlone() {
    List<TestLog> logs =
        new ArrayList<>(List.of(cluster.rosterLog, log, log.prefix(2).plus(-1), cluster.log(1)));
    Hash root = TestCluster.frontier(logs).root();
    Random random = new Random(4);
    for (int round = 0; round < 20; round++) {
      Collections.shuffle(logs, random);
      assertThat(TestCluster.frontier(logs).root()).isEqualTo(root);
      assertThat(TestCluster.frontier(logs.subList(0, 3)).root()).isNotEqualTo(root);
    }
    assertThatThrownBy(() -> TestCluster.frontier(List.of(log, log)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void hidingABranchFailsTheUnitProof() {
    Frontier frontier =
        TestCluster.frontier(
            List.of(cluster.rosterLog, log, log.prefix(2).plus(-1), cluster.log(2)));
    UnitProof both = UnitProof.of(frontier, log.unit(), new StateTrees());
    assertThat(both.entries()).hasSize(2);
    assertThat(both.verifies(frontier.root(), log.unit())).isTrue();
    UnitProof one = new UnitProof(both.entries().subList(0, 1), 4, both.treeRoot(), both.proof());
    assertThat(one.verifies(frontier.root(), log.unit())).isFalse();
    UnitProof miscounted = new UnitProof(both.entries(), 5, both.treeRoot(), both.proof());
    assertThat(miscounted.verifies(frontier.root(), log.unit())).isFalse();
    long absent = cluster.log(1).unit();
    assertThat(UnitProof.of(frontier, absent, new StateTrees()).verifies(frontier.root(), absent))
        .isTrue();
    assertThat(
            UnitProof.of(frontier, absent, new StateTrees()).verifies(frontier.root(), log.unit()))
        .isFalse();
  }
}
