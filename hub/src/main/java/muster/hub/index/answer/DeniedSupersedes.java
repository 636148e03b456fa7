package muster.hub.index.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.judge.LinkResolver;
import muster.hub.index.judge.QuerySource;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/** Finds the records that an answer's rows list as superseded, with no right to supersede them. */
public final class DeniedSupersedes {
  private DeniedSupersedes() {}

  /** By the id of the row. */
  public static Map<RecordId, List<RecordId>> in(Answer answer, QuerySource source) {
    Map<RecordId, List<RecordId>> found = new HashMap<>();
    answer.results().stream()
        .flatMap(DeniedSupersedes::reportsIn)
        .filter(row -> row.status().stands() && source.scope().grantsOf(row.id().unit()) != null)
        .forEach(row -> {
          List<RecordId> ids =
              row.supersedes().stream().filter(id -> isDenied(row, id, source)).toList();
          if (!ids.isEmpty()) {
            found.put(row.id(), ids);
          }
        });
    return found;
  }

  private static Stream<Report> reportsIn(Result result) {
    return switch (result) {
      case Report report -> Stream.of(report);
      case Result.Log log -> log.reports().stream();
      default -> Stream.empty();
    };
  }

  private static boolean isDenied(Report row, RecordId listed, QuerySource source) {
    RecordAddress target = source.addressOf(listed);
    if (target == null) {
      return false;
    }
    RecordAddress by = Objects.requireNonNull(source.addressOf(row.id()));
    LinkResolver tracer = source.verdicts().tracer();
    return by.position()
        >= tracer.endOfRightOver(tracer.targetOf(source.postingAt(target)), by.segment());
  }
}
