package muster.client.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordVersionsTest {
  private static final Roster BEFORE = roster(ReleaseLevel.V0_3);
  private static final Roster AFTER = roster(ReleaseLevel.V0_4);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "take:over-17",
        "take:\nover",
        "import:0123456789abcdef:0",
        "import:0123456789abcdef:undo:0",
        "resolve:0123456789abcdef:0",
        "restate1:0123456789abcdef:1-0-0"
      })
  void anIdThatVersion1WouldReadIsOnlyARetryKeyOrIsRefused(String id) {
    FieldRecord given = RecordVersions.ofApp(delivery(id));

    assertThat(RecordVersions.fitting(given, AFTER).hasSpelledId()).isFalse();
    assertThatThrownBy(() -> RecordVersions.fitting(given, BEFORE))
        .hasMessageContaining("--release 0.5.1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "waybill-881", "import:march", "resolve:7"})
  void anyOtherRecordStaysReadableForEarlierReleases(String id) {
    for (Roster roster : List.of(BEFORE, AFTER)) {
      assertThat(RecordVersions.fitting(RecordVersions.ofApp(delivery(id)), roster))
          .isEqualTo(delivery(id));
    }
  }

  @Test
  void aNameFromJavaIsTidiedAsACommandsIs() {
    FieldRecord delivery =
        RecordJson.parse("{\"kind\":\"k\",\"key\":\"k\",\"op\":\"add\",\"value\":1}");

    assertThat(
            RecordVersions.ofApp(delivery.with(Details.NONE.withName("WB-e\u0301 ")))
                .details()
                .name())
        .isEqualTo("WB-é");
    assertThatThrownBy(() -> RecordVersions.ofApp(delivery.with(Details.NONE.withName(" "))))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void anAppCannotUseUpTheIdOfADecision() {
    assertThatThrownBy(() -> RecordVersions.ofApp(delivery("take:" + Hash.ZERO.hex())))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void aTakeOrANameIsWrittenOnlyInTheSecondVersion() {
    FieldRecord take = delivery("take:1").with(Details.NONE.withRole(RecordRole.TAKE));
    FieldRecord named = delivery("").with(Details.NONE.withName("WB-881"));

    assertThatThrownBy(() -> RecordVersions.fitting(take, BEFORE))
        .isInstanceOf(RefusedException.class);
    assertThat(RecordVersions.fitting(take, AFTER)).isEqualTo(take);
    assertThat(RecordVersions.fitting(named, AFTER)).isEqualTo(named);
    assertThatThrownBy(() -> RecordVersions.fitting(named, BEFORE))
        .isInstanceOf(RefusedException.class);
  }

  private static FieldRecord delivery(String id) {
    return FieldRecord.of(
        "supply", "water", Op.ADD, 0, id, List.of(), new byte[] {'1'}, new byte[0]);
  }

  private static Roster roster(ReleaseLevel level) {
    var authority = SigningKey.fromSeed(new byte[32]).verifyingKey();
    var key = SigningKey.fromSeed(Hash.of(new byte[1]).toArray()).verifyingKey();
    var hub = new RosterChange.NewHub("h0", "", key, "localhost", 1);
    var genesis = new RosterChange.Genesis(authority, Hash.ZERO, 30_000, List.of(hub), 0, 0);
    return Roster.of(List.of(genesis.toRecord(0, level)));
  }
}
