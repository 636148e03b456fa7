package muster.client.unit;

import static muster.client.unit.ScriptedHubs.PLAN;
import static muster.client.unit.ScriptedHubs.ROSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.client.attach.Attachments;
import muster.io.folder.ClusterPlan;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.protocol.wire.HubMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkedProtectionTest {
  @Test
  void aKindThatOnlyAnotherBranchProtectsIsRefused(@TempDir Path folder) throws IOException {
    UnitRig rig = new UnitRig();
    rig.saveOne();
    FieldRecord record = Records.of("C-17", 1, 0).getFirst();
    for (String kind : List.of("another", record.kind())) {
      FieldRecord change = ProtectKind.erasable(kind, List.of()).toRecord(0);
      Head head =
          Head.sign(
              ROSTER.cluster(), PLAN.keyOf(ClusterPlan.AUTHORITY), ROSTER.apply(change).entry(), 0);
      rig.deliver(
          new HubMessage.RosterUpdate(
              new Run(ROSTER.size(), null, List.of(change), Seal.of(head))));
    }
    var staged = new Attachments(folder, ScriptedHubs.UNIT, rig.outbox).staged();
    var protector =
        new Protector(
            PLAN.keyOf("u0"),
            Long.MAX_VALUE,
            rig.outbox,
            staged,
            _ -> false,
            rig.node::otherBranches);

    assertThat(rig.node.roster().protection("another")).isNotNull();
    assertThatThrownBy(() -> protector.protect(record, rig.node.roster(), false))
        .hasMessageContaining("forked");
  }
}
