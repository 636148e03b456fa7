package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import muster.cli.read.RunningCluster;
import muster.client.input.RecordJson;
import muster.client.unit.QuotaUse;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.client.unit.WriteState;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Grants;
import muster.proof.roster.WriteGrant;
import muster.protocol.grant.Denials;
import muster.protocol.grant.LogPositions;
import muster.protocol.wire.GrantMessage.TellDenials;
import muster.protocol.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first hub that a limited unit asks about its denied records fails it. */
class WrongDenialsTest extends OnAFreshCluster {
  enum Fault {
    IS_SILENT,
    DENIES_ALL,
    DENIES_NONE,
    DENIES_SUPERSESSIONS
  }

  private static final Set<WriteState> VERDICTS = Set.of(WriteState.SAVED, WriteState.DENIED);
  private static final long FALSE_BYTES = 1L << 40;

  private final AtomicReference<String> faulty = new AtomicReference<>();

  @ParameterizedTest
  @EnumSource(names = {"IS_SILENT", "DENIES_ALL", "DENIES_NONE"})
  void theUnitLearnsTheTruthFromAnother(Fault fault) throws Exception {
    start(fault, "--writes=road");
    try (Unit unit = withTwoRecords()) {

      RunningCluster.eventually(() -> stateOf(0, unit), WriteState.SAVED::equals);
      assertThat(stateOf(1, unit)).isEqualTo(WriteState.DENIED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DENIES_ALL", "DENIES_NONE"})
  void alsoOfRecordsAroundItsQuotaThatWereSavedBeforeItOpened(Fault fault) throws Exception {
    faulty.set("nobody");
    start(fault, "--quota=" + WriteGrant.bytesOf(record("road")));
    try (Unit unit = withTwoRecords()) {
      RunningCluster.eventually(() -> stateOf(1, unit), WriteState.DENIED::equals);
    }
    faulty.set(null);

    try (Unit unit = Unit.open(site.dir("u0"))) {
      assertThat(unit.settle(Duration.ofSeconds(60))).isNull();

      RunningCluster.eventually(() -> stateOf(0, unit), WriteState.SAVED::equals);
      RunningCluster.eventually(() -> stateOf(1, unit), WriteState.DENIED::equals);
    }
  }

  @Test
  void alsoOfACorrectionOfItsOwnRecord() throws Exception {
    start(Fault.DENIES_SUPERSESSIONS, "--writes=road");
    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      RecordId wrong = unit.append(record("road"));
      unit.append(record("road"));
      unit.append(record("road").listing(List.of(wrong)));
      unit.useHubs(List.of(0, 1, 2));

      assertThat(firstWordOn(2, unit)).isEqualTo(WriteState.SAVED);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/liar-calls-counted-take-denied.md",
      withExceptions = AssertionError.class)
  void andOfACorrectionOfAnotherUnitsRecord() throws Exception {
    start(Fault.DENIES_SUPERSESSIONS, "--supersedes=road");
    RecordId wrong;
    try (Unit other = Unit.open(site.dir("u1"))) {
      wrong = other.append(record("road"));
      assertThat(other.flush(Duration.ofSeconds(60)).saved()).isEqualTo(1);
    }
    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()))) {
      unit.append(List.of(record("road"), record("road"), record("road").listing(List.of(wrong))));
      unit.useHubs(List.of(0));

      assertThat(unit.awaitOutcome(List.of(2L), Duration.ofMinutes(5)).state())
          .isNotEqualTo(WriteState.DENIED);
    }
  }

  @Test
  void alsoOfRecordsPastTheQuotaOfAGrantThatHasEnded() throws Exception {
    faulty.set("nobody");
    start(Fault.DENIES_NONE, "--quota=" + WriteGrant.bytesOf(record("stock")));
    try (Unit unit = withTwoRecords()) {
      RunningCluster.eventually(() -> stateOf(1, unit), WriteState.DENIED::equals);
    }
    site.sign("set", "u0", "--writes=tent", "--quota=none", "--keep=2", "--hub", site.dir("h0"))
        .exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h0", "h1", "h2").forEach(site::total);
    faulty.set(null);

    try (Unit unit = Unit.open(site.dir("u0"))) {
      assertThat(unit.settle(Duration.ofSeconds(60))).isNull();

      assertThat(firstWordOn(1, unit)).isEqualTo(WriteState.DENIED);
    }
  }

  @Test
  void aRestoredUnitCountsItsQuotaItself() throws Exception {
    start(Fault.DENIES_NONE, "--quota=1MB");
    site.copy("u0", "restored");
    try (Unit unit = withTwoRecords()) {
      assertThat(unit.flush(Duration.ofSeconds(60)).saved()).isEqualTo(2);
    }

    try (Unit unit = Unit.open(site.dir("restored"))) {
      assertThat(unit.settle(Duration.ofSeconds(60))).isNull();

      long bytes = WriteGrant.bytesOf(record("road")) + WriteGrant.bytesOf(record("stock"));
      RunningCluster.eventually(
          () ->
              QuotaUse.noted(unit.folder(), unit.roster().grants(unit.id()))
                  .upTo(unit.end().size(), unit.folder()),
          QuotaUse.exactly(new Grants.Used(2, bytes))::equals);
    }
  }

  private void start(Fault fault, String grant) throws IOException {
    for (String hub : List.of("h0", "h1", "h2")) {
      site.startWithLinks(hub, failing(hub, fault));
    }
    site.total("h0");
    site.sign("set", "u0", grant, "--keep=0").exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h1", "h2").forEach(site::total);
  }

  /** It has written them before it hears of its grant. */
  private Unit withTwoRecords() throws IOException {
    Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withHubs(List.of()));
    unit.append(record("road"));
    unit.append(record("stock"));
    unit.useHubs(List.of(0, 1, 2));
    return unit;
  }

  private static FieldRecord record(String kind) {
    String line = "{'kind':'%s','key':'k','op':'set','value':1}".formatted(kind);
    return RecordJson.parse(line.replace('\'', '"'));
  }

  private static WriteState stateOf(long position, Unit unit) throws IOException {
    return unit.awaitOutcome(List.of(position), Duration.ofSeconds(60)).state();
  }

  private static WriteState firstWordOn(long position, Unit unit) throws Exception {
    return RunningCluster.eventually(
        () -> stateOf(position, unit), state -> VERDICTS.contains(state));
  }

  private LinkHooks failing(String hub, Fault fault) {
    return new LinkHooks() {
      @Override
      public Message outgoing(Remote to, Message message) {
        if (!(message instanceof TellDenials(long rosterSize, Denials real))) {
          return message;
        }
        if (!hub.equals(faulty.updateAndGet(first -> first == null ? hub : first))) {
          // No hub's count of bytes is believed.
          return new TellDenials(
              rosterSize,
              new Denials(real.log(), FALSE_BYTES, real.denied(), real.supersedesDenied()));
        }
        long size = real.log().size();
        LogPositions denied =
            fault == Fault.DENIES_ALL
                ? new LogPositions(size, List.of(new LogPositions.Range(0, size)))
                : LogPositions.NONE;
        Denials lie =
            fault == Fault.DENIES_SUPERSESSIONS
                ? new Denials(
                    real.log(),
                    FALSE_BYTES,
                    real.denied(),
                    size < 3
                        ? LogPositions.NONE
                        : new LogPositions(1, List.of(new LogPositions.Range(2, 3))))
                : new Denials(real.log(), FALSE_BYTES, denied, LogPositions.NONE);
        return fault == Fault.IS_SILENT ? null : new TellDenials(rosterSize, lie);
      }
    };
  }
}
