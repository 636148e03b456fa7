package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage;
import muster.protocol.wire.SampleMessage.Certified;
import muster.protocol.wire.SampleMessage.Declined;
import muster.protocol.wire.SampleMessage.Endorsed;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Located;
import muster.protocol.wire.SampleMessage.Propose;
import org.jspecify.annotations.Nullable;

/** Codes stripes and gathers signatures for them. It signs only what it has computed itself. */
final class StripeCertifier {
  static final String WRONG_CODING = "it signed a wrong coding of a stripe";

  /** How many hubs may fail to sign before a stripe is given up for now. */
  private static final int SPARE_SIGNERS = 3;

  private final SampleContext sampleContext;
  private final Host host;
  private final SigningKey key;
  private final ColumnStore columnStore;
  private final PendingRequests calls;
  private final Columns columns;

  StripeCertifier(
      SampleContext sampleContext,
      Host host,
      SigningKey key,
      ColumnStore columnStore,
      PendingRequests calls,
      Columns columns) {
    this.sampleContext = sampleContext;
    this.host = host;
    this.key = key;
    this.columnStore = columnStore;
    this.calls = calls;
    this.columns = columns;
  }

  /**
   * Answers with the certificate in the column store, or else with a new one if that is asked for.
   */
  void locate(int asker, Locate locate) {
    Certificate stored =
        columnStore.covering(
            locate.unit(), locate.position(), locate.branch(), sampleContext.held());
    Grid grid = stored == null ? cutAround(locate) : null;
    if (stored != null) {
      calls.send(asker, new Located(locate.id(), stored));
    } else if (grid != null) {
      certify(grid, true, made -> calls.send(asker, new Located(locate.id(), made)));
    } else {
      calls.send(asker, new Declined(locate.id()));
    }
  }

  /** {@code then} gets the certificate with as many of the signatures as could be had. */
  void certify(Grid grid, boolean urgent, Consumer<Certificate> then) {
    Certificate unsigned = Certificate.of(grid, sampleContext.layout());
    Stripe stripe = grid.stripe();
    List<Integer> holders = sampleContext.holders(stripe.unit(), stripe.to() - 1);
    int asked = Math.min(holders.size(), sampleContext.layout().signers() + SPARE_SIGNERS);
    new Signing(unsigned.with(endorse(unsigned)), holders.subList(0, asked), urgent, then)
        .advance();
  }

  SampleMessage.Reply consider(Propose proposal) {
    Certificate proposed = proposal.certificate();
    List<Integer> signers = proposed.signers(sampleContext.roster());
    Grid grid = signers.isEmpty() ? null : columns.grid(proposed.stripe());
    if (grid == null) {
      return new Declined(proposal.id());
    }
    if (!grid.columnRoots(proposed.columns().size()).equals(proposed.columns())) {
      signers.forEach(hub -> host.suspect(hub, WRONG_CODING));
      return new Declined(proposal.id());
    }
    return new Endorsed(proposal.id(), endorse(proposed));
  }

  /**
   * The stripe that the fixed rule gives, if the coding of the log has got that far. Otherwise, and
   * to spare a hub that lacks a few records from fetching megabytes, one that starts at the
   * position: as good for sampling and draining, but kept by nobody.
   */
  private @Nullable Grid cutAround(Locate locate) {
    Branch branch =
        locate.branch() == null
            ? sampleContext.longest(locate.unit())
            : sampleContext.held().branchWith(locate.branch());
    long limit = branch == null ? 0 : Math.min(locate.codeUpTo(), branch.size());
    if (branch == null || limit <= locate.position()) {
      return null;
    }
    long from = locate.lacking() ? locate.position() : boundaryBefore(branch, locate.position());
    int needed = sampleContext.layout().needed();
    Grid grid = columns.cut(branch, from, limit, needed);
    return from == locate.position() || (grid != null && grid.stripe().covers(locate.position()))
        ? grid
        : columns.cut(branch, locate.position(), limit, needed);
  }

  private long boundaryBefore(Branch branch, long position) {
    return columnStore.stripes(branch.unit()).stream()
        .filter(stripe -> stripe.isFull() && stripe.to() <= position)
        .sorted(Comparator.comparingLong(Stripe::to).reversed())
        .filter(stripe -> branch.holds(stripe.to(), stripe.root()))
        .findFirst()
        .map(Stripe::to)
        .orElse(0L);
  }

  /** Asks as many hubs at once as must still sign, and another for each that fails or is late. */
  private final class Signing {
    private final Deque<Integer> candidates;
    private final boolean urgent;
    private final Consumer<Certificate> then;
    private final Set<Integer> expected = new HashSet<>();
    private Certificate certificate;
    private int signers;
    private int unanswered;
    private boolean over;

    Signing(Certificate own, List<Integer> candidates, boolean urgent, Consumer<Certificate> then) {
      this.certificate = own;
      this.signers = own.signers(sampleContext.roster()).size();
      this.candidates = new ArrayDeque<>(candidates);
      this.urgent = urgent;
      this.then = then;
    }

    void advance() {
      if (over) {
        return;
      }
      int lacking = sampleContext.layout().signers() - signers;
      while (expected.size() < lacking && !candidates.isEmpty()) {
        ask(candidates.remove());
      }
      if (lacking <= 0 || unanswered == 0) {
        over = true;
        if (certificate.isCertified(sampleContext.roster())) {
          announce(certificate);
        }
        then.accept(certificate);
      }
    }

    private void ask(int hub) {
      Runnable moveOn =
          () -> {
            expected.remove(hub);
            advance();
          };
      expected.add(hub);
      unanswered++;
      calls.call(
          hub,
          PendingRequests.PATIENT_MILLIS,
          id -> new Propose(id, certificate, urgent),
          reply -> {
            unanswered--;
            if (reply instanceof Endorsed endorsed) {
              add(endorsed.endorsement());
            }
            moveOn.run();
          });
      // Background work is late as a rule, and nobody waits for it.
      if (urgent) {
        calls.whenLate(hub, moveOn);
      }
    }

    private void add(Certificate.Endorsement endorsement) {
      Certificate next = certificate.with(endorsement);
      int count = next.signers(sampleContext.roster()).size();
      if (count > signers) {
        certificate = next;
        signers = count;
      }
    }
  }

  private void announce(Certificate certificate) {
    if (columnStore.startsAtBoundary(certificate.stripe(), sampleContext.held())) {
      for (int hub : certificate.layout(sampleContext.roster()).keepers()) {
        if (sampleContext.reaches(hub)) {
          calls.send(hub, new Certified(certificate));
        }
      }
    }
  }

  private Certificate.Endorsement endorse(Certificate certificate) {
    return certificate.endorse(sampleContext.roster().cluster(), sampleContext.self(), key);
  }
}
