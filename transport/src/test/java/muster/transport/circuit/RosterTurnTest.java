package muster.transport.circuit;

import static muster.transport.circuit.TrafficClass.CONTROL;
import static muster.transport.circuit.TrafficClass.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hub with 20 Mbit/s has a large roster change for 150 quiet units, which takes it 3.6 s. */
class RosterTurnTest {
  private static final byte[] ROSTER = new byte[60_000];

  private final Endpoint hub = Endpoint.forHub(2.5e6, new Tally(), new SplittableRandom(1), 0);
  private final List<Circuit> quiet = Stream.generate(() -> open(false)).limit(150).toList();

  @BeforeEach
  void changeRoster() {
    quiet.forEach(unit -> unit.send(CONTROL, ROSTER, false, 0));
  }

  @Test
  void liveRecordsGoFirstAndTheRosterTakesWhatIsLeft() {
    Circuit peer = open(true);
    peer.send(LIVE, new byte[50_000], false, 0);

    run(0, 40);
    assertThat(peer.queuedBytes(LIVE)).isZero();

    run(40, 900);
    assertThat(quiet).allMatch(unit -> unit.queuedBytes(CONTROL) < ROSTER.length - 10_000);
  }

  @Test
  void aBusyUnitGetsItFirst() {
    Circuit busy = open(false);
    busy.receiver.takenBytes = 100_000;
    busy.send(CONTROL, ROSTER, false, 0);

    run(0, 40);

    assertThat(busy.queuedBytes(CONTROL)).isZero();
  }

  private Circuit open(boolean betweenHubs) {
    return UnansweredCircuit.open(hub, betweenHubs, _ -> {});
  }

  private void run(long fromMillis, long toMillis) {
    for (long millis = fromMillis; millis < toMillis; millis++) {
      hub.poll(1_000 * millis);
    }
  }
}
