package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.ColumnAssignment;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Located;
import muster.transport.rate.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this hub's column of every stripe. It goes round the logs, and where a column is due it
 * asks a peer for the certificate, or makes one if it is its turn. So the same steps code new
 * records, replace lost columns, and move all columns after a change of hubs.
 */
final class ColumnMaintainer {
  /** Turns move on with the clock, so a hub that shirks holds a stripe up no longer than this. */
  private static final long TURN_MILLIS = 30_000;

  private static final long REST_MILLIS = 5_000;

  /** For the whole cluster. Each costs every hub a certificate and a synced file. */
  private static final double MAX_IDLE_TAILS_PER_SECOND = 1;

  /** A certificate has a hash for each column, so a larger cluster codes its tails more slowly. */
  private static final double IDLE_HASHES_PER_SECOND = 15;

  /** About full stripes. An inquiry that finds a certificate counts for a quarter. */
  private static final double INQUIRIES_PER_SECOND = 1;

  private static final int MAX_ANNOUNCED = 128;

  /**
   * With more logs, a round takes several sweeps, and those with a full stripe do not wait for it.
   */
  private static final int MAX_LOGS_IN_A_SWEEP = 1_024;

  private final SampleContext sampleContext;
  private final Host host;
  private final ColumnStore columnStore;
  private final PendingRequests calls;
  private final CpuBudget cpuBudget;
  private final Columns columns;
  private final StripeCertifier stripeCertifier;
  private final CodedLogs logs;
  private final SequencedMap<Stripe, Certificate> announced = new LinkedHashMap<>();
  private final TokenBucket tails;
  private final TokenBucket inquiries;
  private final TokenBucket tailInquiries;
  private int cursor;
  private boolean leading;

  ColumnMaintainer(
      SampleContext sampleContext,
      Host host,
      ColumnStore columnStore,
      PendingRequests calls,
      CpuBudget cpuBudget,
      Columns columns,
      StripeCertifier stripeCertifier) {
    this.sampleContext = sampleContext;
    this.host = host;
    this.columnStore = columnStore;
    this.calls = calls;
    this.cpuBudget = cpuBudget;
    this.columns = columns;
    this.stripeCertifier = stripeCertifier;
    this.logs = new CodedLogs(columnStore, sampleContext);
    this.tails = new TokenBucket(MAX_IDLE_TAILS_PER_SECOND, 1_000, sampleContext.millis());
    this.tailInquiries = new TokenBucket(MAX_IDLE_TAILS_PER_SECOND, 2_000, sampleContext.millis());
    // Hubs that start together would otherwise all code their tails at the same moment.
    tails.spend(1 + sampleContext.random().nextDouble(), sampleContext.millis());
    this.inquiries = new TokenBucket(INQUIRIES_PER_SECOND, 4_000, sampleContext.millis());
  }

  CodedLogs logs() {
    return logs;
  }

  /** Goes on round the logs, at most once, for as long as the budget lasts. */
  void sweep() {
    ColumnAssignment layout = sampleContext.layout();
    int count = layout.columnOf(sampleContext.self()) < 0 ? 0 : logs.all().size();
    int columnCount = layout.keepers().size();
    double tailsPerSecond =
        Math.min(MAX_IDLE_TAILS_PER_SECOND, IDLE_HASHES_PER_SECOND / columnCount);
    tails.setPerSecond(tailsPerSecond / columnCount);
    tailInquiries.setPerSecond(tailsPerSecond);
    boolean spare = cpuBudget.isSpare();
    if (spare && count > MAX_LOGS_IN_A_SWEEP) {
      List<Integer> outOfTurn = new ArrayList<>(logs.withFullStripe());
      Collections.shuffle(outOfTurn, sampleContext.random());
      spare = outOfTurn.stream().limit(MAX_LOGS_IN_A_SWEEP).allMatch(log -> visit(log, layout));
    }
    for (int left = Math.min(count, MAX_LOGS_IN_A_SWEEP); left > 0 && spare; left--) {
      spare = visit(cursor % count, layout);
      cursor = spare ? (cursor + 1) % count : cursor;
    }
    if (spare && count > 0 && count <= MAX_LOGS_IN_A_SWEEP) {
      // Or else the same few logs would always be first in line for the budgets.
      cursor = sampleContext.random().nextInt(count);
    }
  }

  /** Says false if the budget ran out before all the log's columns were read. */
  private boolean visit(int ordinal, ColumnAssignment layout) {
    CodedLog log = logs.edit(ordinal);
    while (log.walk()) {
      if (!cpuBudget.isSpare()) {
        return false;
      }
    }
    List.copyOf(log.branches()).forEach(branch -> tend(branch, layout));
    return true;
  }

  /** Takes a peer's new certificate, to be adopted when there is time. */
  void announced(int hub, Certificate certificate) {
    announced.put(certificate.stripe(), certificate);
    if (announced.size() > MAX_ANNOUNCED) {
      announced.pollFirstEntry();
    }
    cpuBudget.offer(
        hub,
        false,
        () -> {
          announced.remove(certificate.stripe(), certificate);
          adopt(certificate);
        });
  }

  /**
   * Stores a column that a sample has just had computed. A busy hub would get to it only when it
   * had to be computed again, as it would be for each sample until then.
   */
  void adoptAnnounced(Stripe stripe) {
    Certificate certificate = announced.remove(stripe);
    if (certificate != null) {
      adopt(certificate);
    }
  }

  /** Checks this hub's column of a certified stripe against its replica, and stores it. */
  private void adopt(Certificate certificate) {
    Stripe stripe = certificate.stripe();
    int ordinal = sampleContext.held().ordinalOf(stripe.unit());
    if (ordinal < 0 || !certificate.isCertified(sampleContext.roster())) {
      return;
    }
    CodedLog log = logs.edit(ordinal);
    log.heard(stripe.to());
    int index = sampleContext.layout().columnOf(sampleContext.self());
    if (index < 0 || certificate.epoch() != sampleContext.layout().epoch()) {
      return;
    }
    Stripe old = rivalOf(stripe);
    Columns.Sealed made = isNews(certificate, old) ? columns.computed(stripe, index) : null;
    if (made == null) {
      return;
    }
    if (!made.column().root().equals(certificate.columns().get(index))) {
      certificate
          .signers(sampleContext.roster())
          .forEach(hub -> host.suspect(hub, StripeCertifier.WRONG_CODING));
    } else if (columnStore.put(new Custody(certificate, made.seal(), made.column()), old)) {
      // Sampling goes by how far the columns reach, and a busy hub seldom goes round the logs.
      log.walk();
      log.stored(stripe, old);
    }
  }

  /** The longest stripe here that has the same start, and is on the same branch. */
  private @Nullable Stripe rivalOf(Stripe stripe) {
    return columnStore.stripes(stripe.unit()).stream()
        .filter(old ->
            old.from() == stripe.from()
                && BranchRelation.of(old.entry(), stripe.entry(), sampleContext.held())
                    == BranchRelation.ONE_BRANCH)
        .max(Comparator.comparingLong(Stripe::to))
        .orElse(null);
  }

  /** A column is never replaced by one that covers less, whatever its epoch. */
  private boolean isNews(Certificate certificate, @Nullable Stripe rival) {
    Stripe stripe = certificate.stripe();
    Custody old = rival == null ? null : columnStore.read(rival);
    if (old == null) {
      return columnStore.startsAtBoundary(stripe, sampleContext.held());
    }
    long gain = stripe.to() - old.stripe().to();
    return sampleContext.isAssigned(old)
        ? gain > 0 && !old.stripe().isFull()
        : gain >= 0 || stripe.isFull();
  }

  private void tend(CodedBranch coded, ColumnAssignment layout) {
    if (coded.branch().size() <= coded.codedTo()
        || sampleContext.millis() < coded.restUntilMillis) {
      return;
    }
    boolean full = coded.hasFullStripe(sampleContext.random());
    if (!full && !coded.hasIdleTail(sampleContext.millis())) {
      coded.restUntilMillis = sampleContext.millis() + 1_000;
    } else if (!leading && isOwnTurn(coded, layout) && (full || take(tails))) {
      leading = true;
      inquire(coded, true, full);
    } else if (take(full ? inquiries : tailInquiries)) {
      inquire(coded, false, full);
    }
  }

  private boolean take(TokenBucket budget) {
    boolean allowed = budget.balance(sampleContext.millis()) >= 0;
    budget.spend(allowed ? 1 : 0, sampleContext.millis());
    return allowed;
  }

  /** Hubs that disagree on who is up, or on the time, cause only a repeat or a delay. */
  private boolean isOwnTurn(CodedBranch coded, ColumnAssignment layout) {
    List<Integer> keepers = layout.keepers();
    long unit = coded.branch().unit();
    long first = unit + coded.boundary() + sampleContext.now().wallMillis() / TURN_MILLIS;
    for (int step = 0; step < keepers.size(); step++) {
      int hub = keepers.get(Math.floorMod(first + step, keepers.size()));
      if (hub == sampleContext.self()) {
        return true;
      }
      if (sampleContext.reaches(hub)
          && !sampleContext.isSuspect(hub)
          && sampleContext.lists(hub, unit, coded.codedTo())) {
        return false;
      }
    }
    return false;
  }

  private void inquire(CodedBranch coded, boolean lead, boolean full) {
    coded.restUntilMillis = sampleContext.millis() + REST_MILLIS;
    long unit = coded.branch().unit();
    long position = coded.codedTo();
    calls.call(
        sampleContext.holders(unit, position).stream().findFirst().orElse(sampleContext.self()),
        PendingRequests.PROMPT_MILLIS,
        id -> new Locate(id, unit, position, 0, false, coded.prefixWith(position)),
        reply -> {
          Certificate found = reply instanceof Located located ? located.certificate() : null;
          if (!cpuBudget.offer(
                  sampleContext.self(), false, () -> proceed(coded, position, found, lead, full))
              && lead) {
            leading = false;
          }
        });
  }

  private void proceed(
      CodedBranch coded, long position, @Nullable Certificate found, boolean lead, boolean full) {
    if (found != null) {
      adopt(found);
    }
    boolean covered = coded.codedTo() > position;
    if (!lead) {
      inquiries.spend(covered && full ? -0.75 : 0, sampleContext.millis());
      return;
    }
    Grid grid = covered ? null : dueStripe(coded);
    if (grid != null) {
      stripeCertifier.certify(grid, false, _ -> leading = false);
    } else {
      leading = false;
    }
  }

  private @Nullable Grid dueStripe(CodedBranch coded) {
    Branch branch = coded.branch();
    if (branch.size() <= coded.codedTo()) {
      return null;
    }
    Grid grid =
        columns.cut(branch, coded.boundary(), branch.size(), sampleContext.layout().needed());
    if (grid == null) {
      return null;
    }
    coded.measured(grid.stripe());
    return grid.stripe().isFull() || coded.hasIdleTail(sampleContext.millis()) ? grid : null;
  }
}
