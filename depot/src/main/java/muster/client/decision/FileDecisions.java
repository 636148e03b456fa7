package muster.client.decision;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import muster.api.secret.RecordOpener;
import muster.proof.audit.Audit;
import muster.proof.check.Checker;
import muster.proof.codec.MalformedException;
import muster.proof.log.Op;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Everything of the kind {@code decision} in a proof file, each checked or refused. */
public final class FileDecisions {
  private static final String NO_LOG = "it is not a log, so `muster decide` did not make it";
  private static final String LONE_PART =
      "it is a part of a proof whose decision is not in this file";

  /** One decision. */
  public sealed interface Finding {
    String ref();

    /** Null for a value that is not a {@code log}. */
    @Nullable Report record();
  }

  public record Holds(String ref, Report record, DecisionRecord.Checked checked)
      implements Finding {}

  public record Fails(String ref, @Nullable Report record, String problem) implements Finding {}

  /** The file lacks what it would take to judge it. */
  public record Unchecked(String ref, Report record, String lack) implements Finding {}

  private final List<Finding> findings = new ArrayList<>();
  private int unfetched;

  public FileDecisions(
      FileAnswers answers, List<Roster> rosters, Checker checker, RecordOpener opener) {
    List<Report> records = new ArrayList<>();
    for (Result result : answers.results()) {
      if (result.series().kind().equals(Decision.KIND)) {
        switch (result) {
          case Result.Log log -> records.addAll(log.reports());
          case Report report -> records.add(report);
          default -> findings.add(new Fails(result.series().key(), null, NO_LOG));
        }
      }
    }
    ProofParts parts = new ProofParts(records);
    Set<List<Object>> decided =
        records.stream()
            .filter(one -> !isPart(one))
            .map(FileDecisions::writerAndRef)
            .collect(toSet());
    records.removeIf(one -> isPart(one) && decided.contains(writerAndRef(one)));
    for (Report record : records) {
      if (isPart(record)) {
        findings.add(new Unchecked(record.series().key(), record, LONE_PART));
      } else if (!answers.asksForDecisions()
          && record.op() == Op.LOG
          && record.content().blob() == null
          && record.content().blobLength() > 0) {
        // A unit's listing has its decisions by the way, and as a rule without their proofs.
        unfetched++;
      } else {
        findings.add(check(record, parts, rosters, checker, opener));
      }
    }
  }

  private static boolean isPart(Report record) {
    return record.op() == Op.LOG && ProofParts.isOne(record);
  }

  private static List<Object> writerAndRef(Report record) {
    return List.of(record.id().unit(), record.series().key());
  }

  /** One record of that kind, which is no part of a proof. */
  public static Finding check(
      Report record, ProofParts parts, List<Roster> rosters, Checker checker, RecordOpener opener) {
    String ref = record.series().key();
    if (record.op() != Op.LOG) {
      return new Fails(ref, record, NO_LOG);
    }
    try {
      return new Holds(ref, record, DecisionRecord.check(record, parts, rosters, checker, opener));
    } catch (ProofParts.MissingPartException e) {
      return new Unchecked(ref, record, String.valueOf(e.getMessage()));
    } catch (MalformedException e) {
      return new Fails(ref, record, String.valueOf(e.getMessage()));
    }
  }

  public List<Finding> findings() {
    return findings;
  }

  /** How many more the file lists, with no proof to check. */
  public int unfetched() {
    return unfetched;
  }

  public boolean allHold() {
    return findings.stream().allMatch(Holds.class::isInstance);
  }

  public boolean anyFails() {
    return findings.stream().anyMatch(Fails.class::isInstance);
  }

  /** The proofs inside the decisions, for a full audit. */
  public List<Audit.Enclosed> proofs() {
    List<Audit.Enclosed> proofs = new ArrayList<>();
    for (Finding finding : findings) {
      Grounds grounds = finding instanceof Holds holds ? holds.checked().ruling().grounds() : null;
      if (grounds != null) {
        proofs.add(
            new Audit.Enclosed("the decision " + finding.ref(), grounds.file(), grounds.verdict()));
      }
    }
    return proofs;
  }
}
