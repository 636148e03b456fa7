package muster.protocol.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.protocol.Moment;
import muster.protocol.stripe.Certificate;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.SampleMessage;
import muster.protocol.wire.SampleMessage.Ask;
import muster.protocol.wire.SampleMessage.Cells;
import muster.protocol.wire.SampleMessage.Certified;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Propose;
import muster.protocol.wire.SampleMessage.Reply;
import org.jspecify.annotations.Nullable;

/**
 * One hub's coding and sampling. It is single-threaded, and may wait for the disk, so it has a
 * thread to itself. After any call, and again within the time that it returns, call {@link #work}.
 */
public final class SampleNode {
  private static final long CHORES_MILLIS = 500;
  private static final long MAX_CHORES_MILLIS = 4_000;
  private static final long BUSY_MILLIS = 50;

  /**
   * Chores cost most while the hub lacks records of many logs, and needs its cores to fetch them.
   */
  private static final double CHORES_CORES = 0.03;

  /**
   * What a node is made from.
   *
   * @param random must be unguessable in a real hub, since it picks the cells to sample
   */
  public record Setup(
      SigningKey key,
      ColumnStore columnStore,
      Host host,
      RandomGenerator random,
      StoppingRule odds) {}

  private final SampleContext sampleContext;
  private final Host host;
  private final PendingRequests calls;
  private final CpuBudget cpuBudget;
  private final Columns columns;
  private final StripeCertifier stripeCertifier;
  private final ColumnMaintainer columnMaintainer;
  private final PeerAuditor auditor;
  private final Inquiry.Tools tools;
  private final GapInquiries gapInquiries;
  private final GapMonitor gapMonitor;
  private final WithheldLogs withheldLogs;
  private final OpenSurveys surveys = new OpenSurveys(this::startSurvey);
  private long choresAtMillis;
  private long choresPauseMillis = CHORES_MILLIS;
  private SampleStatus status = SampleStatus.NONE;

  public SampleNode(Setup setup, HubView view, Moment now) {
    ColumnStore columnStore = setup.columnStore();
    host = setup.host();
    sampleContext = new SampleContext(view, now, setup.random());
    calls = new PendingRequests(sampleContext, host);
    cpuBudget = new CpuBudget(sampleContext, host);
    columns = new Columns(sampleContext, columnStore);
    stripeCertifier =
        new StripeCertifier(sampleContext, host, setup.key(), columnStore, calls, columns);
    columnMaintainer =
        new ColumnMaintainer(
            sampleContext, host, columnStore, calls, cpuBudget, columns, stripeCertifier);
    auditor = new PeerAuditor(sampleContext, host, columnStore, calls);
    tools = new Inquiry.Tools(sampleContext, host, calls, setup.odds());
    gapInquiries = new GapInquiries(tools);
    gapMonitor = new GapMonitor(tools, columnStore);
    withheldLogs = new WithheldLogs(tools);
    choresAtMillis = now.millis();
  }

  /** Whether a message from a peer is for this node. Safe on any thread. */
  public static boolean wants(Message message) {
    return message instanceof SampleMessage
        || (message instanceof Pulled pulled
            && (pulled.id() >= PendingRequests.FIRST_ID || PeerAuditor.isRefusal(pulled)));
  }

  /** About how much memory a message that it wants holds. Safe on any thread. */
  public static int heldBytes(Message message) {
    return switch (message) {
      case Cells cells -> cells.cells().stream().mapToInt(cell -> cell.content().length()).sum();
      case Pulled pulled -> pulled.runs().stream().mapToInt(Run::heapBytes).sum();
      case Propose propose -> heldBytes(propose.certificate());
      case Certified certified -> heldBytes(certified.certificate());
      case SampleMessage.Located located -> heldBytes(located.certificate());
      default -> 4_096;
    };
  }

  private static int heldBytes(Certificate certificate) {
    return 64 * certificate.columns().size() + 160 * certificate.endorsements().size();
  }

  /** Gives the time and the hub's newest view, for the calls that follow. */
  public void see(HubView view, Moment now) {
    sampleContext.advance(view, now);
  }

  /** While this is on, background work waits. */
  public void giveWay(boolean on) {
    cpuBudget.giveWay(on);
  }

  /** Takes a message that it {@link #wants}. */
  public void receive(int hub, Message message) {
    if (message instanceof Pulled pulled && pulled.id() < PendingRequests.FIRST_ID) {
      auditor.refused(hub);
    } else {
      calls.count(message);
      dispatch(hub, message);
    }
  }

  /** Samples up to that many stripes, of one log or of all. False if the hub is too busy. */
  public boolean survey(@Nullable Long unit, int stripes, Consumer<Survey.Result> then) {
    return surveys.ask(new OpenSurveys.Scope(unit, stripes), then);
  }

  private void startSurvey(OpenSurveys.Scope scope, Consumer<Survey.Result> then) {
    CodedLogs logs = columnMaintainer.logs();
    List<Target> gaps = new ArrayList<>(Gaps.find(sampleContext, host, logs));
    gaps.addAll(Gaps.ofShorterBranches(sampleContext));
    new Survey(tools, gapInquiries, logs.all(), gaps, scope.unit(), scope.stripes(), then)
        .advance();
  }

  /** Does the next piece of work that is due, and says how many milliseconds it can then rest. */
  public long work() {
    long timerAtMillis = calls.runTimers();
    Message message = calls.nextToSelf();
    if (message != null) {
      dispatch(sampleContext.self(), message);
      return 0;
    }
    if (sampleContext.millis() >= choresAtMillis) {
      long beforeNanos = host.cpuNanos();
      chores(choresPauseMillis + sampleContext.millis() - choresAtMillis);
      double tookMillis = (double) (host.cpuNanos() - beforeNanos) / 1e6;
      choresPauseMillis =
          Math.clamp((long) (tookMillis / CHORES_CORES), CHORES_MILLIS, MAX_CHORES_MILLIS);
      choresAtMillis = sampleContext.millis() + choresPauseMillis;
      return 0;
    }
    if (cpuBudget.runNext()) {
      return 0;
    }
    long restMillis = cpuBudget.isIdle() ? choresAtMillis - sampleContext.millis() : BUSY_MILLIS;
    return Math.min(restMillis, Math.min(timerAtMillis, choresAtMillis) - sampleContext.millis());
  }

  public SampleStatus status() {
    return status;
  }

  private void dispatch(int hub, Message message) {
    if (message instanceof Pulled pulled && !calls.isOpen(pulled.id())) {
      auditor.late(hub, pulled);
    } else if (message instanceof Pulled pulled) {
      calls.answered(hub, pulled.id(), pulled);
    } else if (message instanceof SampleMessage sample) {
      // A request that finds the queue full is dropped, and its sender's time runs out.
      switch (sample) {
        case Reply reply -> calls.answered(hub, reply.id(), reply);
        // Cells hold records, and a retired hub may still be linked.
        case Ask _ when !sampleContext.roster().quorum().contains(hub) -> {}
        case Ask ask -> cpuBudget.offer(hub, true, () -> answer(hub, ask));
        case Locate locate -> cpuBudget.offer(hub, true, () -> stripeCertifier.locate(hub, locate));
        case Propose propose ->
            cpuBudget.offer(
                hub, propose.urgent(), () -> calls.send(hub, stripeCertifier.consider(propose)));
        case Certified certified -> columnMaintainer.announced(hub, certified.certificate());
      }
    }
  }

  private void answer(int hub, Ask ask) {
    Reply reply = columns.answer(ask);
    calls.send(hub, reply);
    if (reply instanceof Cells) {
      columnMaintainer.adoptAnnounced(ask.stripe());
    }
  }

  private void chores(long elapsedMillis) {
    calls.expire();
    columns.tick();
    columnMaintainer.sweep();
    auditor.tick(elapsedMillis);
    CodedLogs logs = columnMaintainer.logs();
    gapMonitor.tick(Gaps.find(sampleContext, host, logs));
    withheldLogs.tick();
    status =
        new SampleStatus(
            logs.stripes(),
            logs.codedStripes(),
            gapMonitor.findings(),
            auditor.unresponsive(),
            gapMonitor.rebuiltStripes() + withheldLogs.rebuiltStripes(),
            cpuBudget.totalMillis(),
            cpuBudget.urgentMillis(),
            calls.bytes());
  }
}
