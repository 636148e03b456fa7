package muster.hub.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AgendaTest {
  private final Agenda agenda = new Agenda();
  private long dueAtMillis = Long.MAX_VALUE;
  private int polls;
  private final Agenda.Item item = new Agenda.Item(this::poll);

  @Test
  void newsIsPolledOnceAndThenLeftUntilItsTime() {
    dueAtMillis = 50;
    agenda.stir(item);
    agenda.stir(item);

    assertThat(agenda.work(0)).isEqualTo(50);
    assertThat(agenda.work(49)).isEqualTo(50);
    assertThat(polls).isEqualTo(1);

    dueAtMillis = Long.MAX_VALUE;
    assertThat(agenda.work(50)).isEqualTo(Long.MAX_VALUE);
    assertThat(polls).isEqualTo(2);
  }

  @Test
  void aTimeThatMovesEitherWayIsNotMissed() {
    stirWith(80, 0);
    assertThat(stirWith(20, 1)).isEqualTo(20);
    stirWith(100, 2);

    agenda.work(20);
    int before = polls;
    assertThat(agenda.work(99)).isEqualTo(100);
    assertThat(polls).isEqualTo(before);
    agenda.work(100);
    assertThat(polls).isEqualTo(before + 1);
  }

  @Test
  void anItemThatIsAlwaysDueIsPolledOnceInEachRound() {
    stirWith(0, 5);
    agenda.work(5);

    assertThat(polls).isEqualTo(2);
  }

  private long stirWith(long atMillis, long nowMillis) {
    dueAtMillis = atMillis;
    agenda.stir(item);
    return agenda.work(nowMillis);
  }

  private long poll() {
    polls++;
    return dueAtMillis;
  }
}
