package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.client.unit.ScriptedHubs.PLAN;
import static muster.client.unit.ScriptedHubs.ROSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import muster.api.secret.Encrypter;
import muster.client.input.RefusedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.api.Test;

/** This module's tests run without {@code depot}, as a program that embeds only the unit does. */
class QueuedDecisionsTest {
  @Test
  void withoutTheRulesADecisionIsHeldBackOnlyWhileAKindIsProtected() {
    SigningKey key = PLAN.keyOf("u0");
    byte[] json = "{}".getBytes(UTF_8);
    FieldRecord decision = FieldRecord.of("decision", "T1", Op.LOG, 1, "", List.of(), json, json);
    Roster protecting = ROSTER.apply(ProtectKind.erasable("casualty", List.of()).toRecord(0));

    assertThat(Protector.isExposed(decision, key, ROSTER, List.of())).isFalse();
    assertThat(Protector.isExposed(decision, key, protecting, List.of())).isTrue();
    assertThatThrownBy(() -> QueuedDecisions.protect(decision, key, protecting, new Encrypter(key)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("muster:depot");
  }
}
