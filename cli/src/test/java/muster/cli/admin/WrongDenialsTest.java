package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import muster.cli.read.RunningCluster;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.client.unit.WriteState;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.protocol.grant.Denials;
import muster.protocol.grant.LogPositions;
import muster.protocol.wire.GrantMessage.TellDenials;
import muster.protocol.wire.Message;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first hub that a limited unit asks about its denied records fails it. */
class WrongDenialsTest extends OnAFreshCluster {
  enum Fault {
    IS_SILENT,
    DENIES_ALL,
    DENIES_NONE
  }

  private final AtomicReference<String> faulty = new AtomicReference<>();

  @ParameterizedTest
  @EnumSource
  void theUnitLearnsTheTruthFromAnother(Fault fault) throws Exception {
    for (String hub : List.of("h0", "h1", "h2")) {
      site.startWithLinks(hub, failing(hub, fault));
    }
    site.total("h0");
    site.sign("set", "u0", "--writes=road", "--keep=0").exitedWith(0);
    site.submit("h0").exitedWith(0);

    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      for (String kind : List.of("road", "stock")) {
        String line = "{'kind':'%s','key':'k','op':'set','value':1}".formatted(kind);
        unit.append(RecordJson.parse(line.replace('\'', '"')));
      }
      unit.useHubs(List.of(0, 1, 2));
      RunningCluster.eventually(() -> stateOf(0, unit), WriteState.SAVED::equals);
      assertThat(stateOf(1, unit)).isEqualTo(WriteState.DENIED);
    }
  }

  private static WriteState stateOf(long position, Unit unit) throws IOException {
    return unit.awaitOutcome(List.of(position), Duration.ofSeconds(60)).state();
  }

  private LinkHooks failing(String hub, Fault fault) {
    return new LinkHooks() {
      @Override
      public Message outgoing(Remote to, Message message) {
        if (!(message instanceof TellDenials(long rosterSize, Denials real))
            || !hub.equals(faulty.updateAndGet(first -> first == null ? hub : first))) {
          return message;
        }
        long size = real.log().size();
        LogPositions denied =
            fault == Fault.DENIES_ALL
                ? new LogPositions(size, List.of(new LogPositions.Range(0, size)))
                : LogPositions.NONE;
        Denials lie = new Denials(real.log(), real.bytes(), denied, LogPositions.NONE);
        return fault == Fault.IS_SILENT ? null : new TellDenials(rosterSize, lie);
      }
    };
  }
}
