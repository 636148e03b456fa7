package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.proof.log.Entry;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/** The doubts that go with a page, at one proof. A list that is cut short ends by saying so. */
record PageDoubts(SharedProof proof, Holdings held, Function<Query, Answer> index) {
  /** Those on all of the query's keys come with its first page. */
  List<KeyDoubt> ofValues(Query.Values query, Answer values) {
    List<KeyDoubt> doubts = new ArrayList<>();
    if (query.page().after() == null) {
      doubts.addAll(ofKeys(query.keys()));
    }
    List<KeyDoubt> onPage = new ArrayList<>(KeyDoubt.among(values));
    for (Result row : values.results()) {
      authorsOf(row)
          .distinct()
          .filter(this::lacksCutOff)
          .forEach(unit -> onPage.add(KeyDoubt.lackedCutOff(row.series(), names().unit(unit))));
    }
    onPage.stream().limit(KeyDoubt.ROWS).forEach(doubts::add);
    if (onPage.size() > KeyDoubt.ROWS) {
      doubts.add(KeyDoubt.more(query.keys()));
    }
    return doubts.stream().distinct().toList();
  }

  /** Those that a query of this key would have. Its value is read only if that can add one. */
  List<KeyDoubt> ofKey(Keys key, boolean someCutOffIsLacked) {
    Query.Values value = new Query.Values(key, Page.FIRST.abridging());
    return someCutOffIsLacked ? ofValues(value, index.apply(value)) : ofKeys(key);
  }

  boolean someCutOffIsLacked() {
    return proof.claim().roster().units().stream().anyMatch(unit -> lacksCutOff(unit.id()));
  }

  private List<KeyDoubt> ofKeys(Keys keys) {
    Answer answer = index.apply(new Query.Doubts(keys, Page.first(KeyDoubt.ROWS).abridging()));
    return KeyDoubt.firstIn(answer, keys, names());
  }

  private Names names() {
    return new Names(proof.claim().roster());
  }

  private static Stream<Long> authorsOf(Result row) {
    return switch (row) {
      case Result.Sum sum -> sum.parts().stream().map(part -> part.unit());
      case Result.Latest latest -> latest.mentions().stream().map(one -> one.id().unit());
      case Result.Log log -> log.reports().stream().map(report -> report.id().unit());
      case Report report -> Stream.of(report.id().unit());
    };
  }

  private boolean lacksCutOff(long unit) {
    UnitInfo info = proof.claim().roster().unit(unit);
    Entry cutOff = info == null ? null : info.cutOff();
    return cutOff != null
        && proof.frontier().entriesOf(unit).stream()
            .noneMatch(entry -> {
              Branch branch = entry.size() < cutOff.size() ? null : held.branchWith(entry);
              return branch != null && branch.rootAt(cutOff.size()).equals(cutOff.root());
            });
  }
}
