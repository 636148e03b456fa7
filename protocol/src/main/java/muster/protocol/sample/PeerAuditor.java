package muster.protocol.sample;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import muster.protocol.Moment;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.SampleMessage.Certified;
import muster.protocol.wire.Want;
import muster.transport.rate.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Audits peers in turn: one record by a pull, and one cell of a column. A peer is named for
 * withholding only when it refuses a record twice, and after each refusal makes an inventory that
 * still lists that record as undamaged. Neither silence nor a seal without the record is held
 * against it: a bad link gives the first, and a failing disk the second.
 */
final class PeerAuditor {
  static final String WITHHOLDS = "it refuses to send records that it lists";

  private static final double IDLE_BYTES_PER_SECOND = 250;

  /** A record takes at least a hundred times this on the wire. */
  private static final double BYTES_FOR_EACH_RECORD = 2;

  private static final double MAX_BYTES_PER_SECOND = 12_000;
  private static final int REFUSALS = 2;
  private static final long CASE_MILLIS = 20_000;

  /** After a start or a new refusal, peers are asked out of turn for this long. */
  private static final long ALERT_MILLIS = 30_000;

  /** An alert asks a peer no more often than this. */
  private static final long ALERT_REST_MILLIS = 90_000;

  /** How far an alert may overdraw the budget: enough for a record from each of a hundred peers. */
  private static final double ALERT_LOAN_BYTES = 135_000;

  private static final int ALERT_PULLS_FOR_EACH_TICK = 4;

  /** By then a hub that lacks what a peer lists has found out whether its pulls crawl. */
  private static final long SETTLE_MILLIS = 1_500;

  /**
   * An answer that is overdue may be a large record on a thin link. No more are asked for
   * meanwhile.
   */
  private static final long OVERDUE_MILLIS = 60_000;

  /** A record that a peer is being asked for. */
  private static final class Case {
    final Want want;
    final long openedMillis;
    int refusals;

    /** When the last refusal came, until an inventory that was made after it has been seen. */
    @Nullable Moment refusedAt;

    Case(Want want, long openedMillis) {
      this.want = want;
      this.openedMillis = openedMillis;
    }
  }

  private final SampleContext sampleContext;
  private final Host host;
  private final ColumnStore columnStore;
  private final PendingRequests calls;
  private final TokenBucket budget;
  private final Map<Integer, Case> cases = new HashMap<>();
  private final Set<Integer> unresponsive = new TreeSet<>();
  private final Map<Integer, Long> askedAtMillis = new HashMap<>();
  private long alertUntilMillis;
  private long overdueAtMillis = Long.MIN_VALUE / 2;
  private int turn;
  private long records = -1;

  PeerAuditor(
      SampleContext sampleContext, Host host, ColumnStore columnStore, PendingRequests calls) {
    this.sampleContext = sampleContext;
    this.host = host;
    this.columnStore = columnStore;
    this.calls = calls;
    this.budget = new TokenBucket(IDLE_BYTES_PER_SECOND, 2_000, sampleContext.millis());
    this.alertUntilMillis = sampleContext.millis() + ALERT_MILLIS;
    this.turn = sampleContext.random().nextInt(1 << 16);
  }

  /** Linked peers that let their last audit time out, or could not read what it asked for. */
  List<Integer> unresponsive() {
    return unresponsive.stream().filter(sampleContext::reaches).toList();
  }

  /** A peer has answered one of the hub's real pulls with nothing, so it is audited out of turn. */
  void refused(int hub) {
    if (!sampleContext.isSuspect(hub)) {
      alertUntilMillis = sampleContext.millis() + ALERT_MILLIS;
      open(hub);
    }
  }

  /** An answer has come after its time ran out. */
  void late(int hub, Pulled reply) {
    account(hub, reply);
    overdueAtMillis = Long.MIN_VALUE / 2;
  }

  void tick(long elapsedMillis) {
    List.copyOf(cases.keySet()).forEach(this::review);
    long total = sampleContext.held().records();
    double added = records < 0 ? 0 : Math.max(0, total - records) * 1000.0 / elapsedMillis;
    records = total;
    budget.setPerSecond(
        Math.min(MAX_BYTES_PER_SECOND, IDLE_BYTES_PER_SECOND + BYTES_FOR_EACH_RECORD * added));
    if (sampleContext.view().sync().crawling()
        || (!unresponsive().isEmpty()
            && sampleContext.millis() - overdueAtMillis < OVERDUE_MILLIS)) {
      return;
    }
    List<Integer> neighbours =
        sampleContext.neighbours().stream()
            .filter(hub -> sampleContext.inventory(hub, SETTLE_MILLIS) != null)
            .toList();
    if (!neighbours.isEmpty() && budget.debtMillis(sampleContext.millis()) == 0) {
      int hub = neighbours.get(Math.floorMod(turn++, neighbours.size()));
      open(hub);
      sampleColumn(hub);
    }
    if (sampleContext.millis() < alertUntilMillis
        && budget.balance(sampleContext.millis()) > -ALERT_LOAN_BYTES) {
      neighbours.stream()
          .filter(this::isDueInAlert)
          .limit(ALERT_PULLS_FOR_EACH_TICK)
          .toList()
          .forEach(this::open);
    }
  }

  /** Pulls avoid a hub that has refused once, so they would not show who else withholds. */
  private boolean isDueInAlert(int hub) {
    Long lastMillis = askedAtMillis.get(hub);
    return (lastMillis == null || sampleContext.millis() - lastMillis >= ALERT_REST_MILLIS)
        && !cases.containsKey(hub)
        && pick(hub) != null;
  }

  private void open(int hub) {
    Want want = cases.containsKey(hub) ? null : pick(hub);
    if (want != null) {
      Case opened = new Case(want, sampleContext.millis());
      cases.put(hub, opened);
      askedAtMillis.put(hub, sampleContext.millis());
      pull(hub, opened);
    }
  }

  /** A record that the peer lists; by preference one that we lack, as that is what we pull. */
  private @Nullable Want pick(int hub) {
    ReceivedInventory listed = sampleContext.inventory(hub, 0);
    if (listed == null) {
      return null;
    }
    Holdings held = sampleContext.held();
    List<Integer> ahead = new ArrayList<>();
    List<Integer> any = new ArrayList<>();
    for (int ordinal = 1; ordinal < listed.sizes().count(); ordinal++) {
      if (listed.sizeAt(ordinal) > 0 && !listed.standing().isDamaged(held.unitAt(ordinal))) {
        (listed.sizeAt(ordinal) > held.sizeAt(ordinal) ? ahead : any).add(ordinal);
      }
    }
    List<Integer> choice = ahead.isEmpty() ? any : ahead;
    if (choice.isEmpty()) {
      return null;
    }
    int ordinal = choice.get(sampleContext.random().nextInt(choice.size()));
    long position =
        ahead.isEmpty()
            ? sampleContext.random().nextLong(listed.sizeAt(ordinal))
            : held.sizeAt(ordinal);
    return new Want(held.unitAt(ordinal), position, position + 1, null, List.of());
  }

  private void pull(int hub, Case open) {
    ReceivedInventory listed = sampleContext.inventory(hub, 0);
    boolean givesParts = listed != null && !PreviousRelease.made(listed.inventory());
    calls.call(
        hub,
        PendingRequests.PROMPT_MILLIS,
        id -> Pull.audit(id, open.want, givesParts),
        reply -> {
          account(hub, reply);
          if (reply instanceof Pulled pulled && isRefusal(pulled)) {
            open.refusals++;
            open.refusedAt = sampleContext.now();
          } else {
            cases.remove(hub, open);
          }
        });
  }

  private static boolean isExcuse(Pulled pulled) {
    return pulled.runs().stream().anyMatch(run -> run.records().isEmpty());
  }

  static boolean isRefusal(Pulled pulled) {
    return pulled.runs().isEmpty() && pulled.part() == null;
  }

  /** An honest hub that no longer has the record says so in its next inventory. */
  private void review(int hub) {
    Case open = cases.get(hub);
    if (open == null || open.refusedAt == null) {
      return;
    }
    ReceivedInventory newest = sampleContext.inventory(hub, 0);
    Moment after = newest == null ? null : newest.after();
    if (newest == null || after == null || after.millis() <= open.refusedAt.millis()) {
      if (sampleContext.millis() - open.openedMillis > CASE_MILLIS) {
        cases.remove(hub);
      }
    } else if (newest.standing().lost()
        || !sampleContext.lists(hub, open.want.unit(), open.want.from())) {
      cases.remove(hub);
    } else if (open.refusals < REFUSALS) {
      open.refusedAt = null;
      pull(hub, open);
    } else {
      cases.remove(hub);
      if (!sampleContext.isSuspect(hub)) {
        alertUntilMillis = sampleContext.millis() + ALERT_MILLIS;
      }
      host.suspect(hub, WITHHOLDS);
    }
  }

  /** A peer that lacks its column has done no wrong, and is sent what it needs to make one. */
  private void sampleColumn(int hub) {
    long unit =
        sampleContext.held().unitAt(sampleContext.random().nextInt(sampleContext.held().count()));
    List<Stripe> stripes = columnStore.stripes(unit);
    int column = sampleContext.layout().columnOf(hub);
    Custody own =
        stripes.isEmpty()
            ? null
            : columnStore.read(stripes.get(sampleContext.random().nextInt(stripes.size())));
    if (own == null || column < 0 || !sampleContext.isAssigned(own)) {
      return;
    }
    Certificate certificate = own.certificate();
    List<Integer> secret = List.of(sampleContext.random().nextInt(own.stripe().cells()));
    calls.ask(
        hub,
        PendingRequests.PROMPT_MILLIS,
        new PendingRequests.Wanted(certificate, column, secret, true),
        answer -> {
          budget.spend(answer.bytes(), sampleContext.millis());
          if (!answer.passes() && !answer.timedOut()) {
            Message reminder = new Certified(certificate);
            budget.spend(PendingRequests.bytesOf(reminder), sampleContext.millis());
            calls.send(hub, reminder);
          }
        });
  }

  private void account(int hub, @Nullable Message reply) {
    if (reply == null) {
      unresponsive.add(hub);
      overdueAtMillis = sampleContext.millis();
      askedAtMillis.remove(hub);
    } else {
      if (reply instanceof Pulled pulled && isExcuse(pulled)) {
        unresponsive.add(hub);
      } else {
        unresponsive.remove(hub);
      }
      // Capped, so that one huge record does not stop audits for minutes.
      budget.spend(Math.min(PendingRequests.bytesOf(reply), 64 << 10), sampleContext.millis());
    }
  }
}
