package muster.hub.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import muster.api.print.ResultJson;
import muster.client.read.ApiException;
import muster.client.read.KeyDoubt;
import muster.client.read.RowTotals;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.log.StateTrees;
import muster.proof.log.UnitProof;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/**
 * One page, both as the bytes that get signed and as the JSON that readers see.
 *
 * @param results already written out as text, which is far smaller than a tree and quicker to send
 *     again, so these nodes cannot be looked into
 * @param heldBytes about how much memory it keeps alive
 */
@SuppressWarnings("ArrayRecordComponent") // Up to a megabyte, passed on uncopied; never compared.
record Answered(
    byte[] query,
    byte[] answer,
    Hash answerHash,
    byte @Nullable [] unitProof,
    List<JsonNode> results,
    List<KeyDoubt> doubts,
    @Nullable String warning,
    @Nullable RowTotals summary,
    long[] authors,
    @Nullable Place next,
    long heldBytes) {

  private static final int OBJECT_BYTES_PER_BYTE = 4;

  /** With no {@code render}, it has only the signed bytes. */
  static Answered of(
      Query asked,
      Answer answer,
      byte[] canonical,
      List<KeyDoubt> doubts,
      @Nullable String warning,
      ReadPoint proof,
      @Nullable ResultJson render,
      StateTrees trees) {
    byte[] query = asked.encode();
    List<JsonNode> results = new ArrayList<>();
    long[] authors = answer.results().stream().mapMultiToLong(Answered::addAuthors).toArray();
    long heldBytes = (long) Long.BYTES * authors.length + query.length + canonical.length;
    if (render != null) {
      // A page of a bulk read is seldom sent twice.
      boolean bulk = asked.page().limit() == Page.MAX_LIMIT && answer.next() != null;
      heldBytes += bulk ? (long) OBJECT_BYTES_PER_BYTE * canonical.length : 0;
      for (Result result : answer.results()) {
        if (bulk && DeferredJson.suits(result)) {
          results.add(new POJONode(new DeferredJson(render, result)));
          continue;
        }
        byte[] text = render.utf8(result);
        results.add(new POJONode(new WrittenJson(text)));
        heldBytes += text.length;
      }
      for (JsonNode group : RowTotals.groupsOf(asked, answer)) {
        byte[] text = group.toString().getBytes(UTF_8);
        results.add(new POJONode(new WrittenJson(text)));
        heldBytes += text.length;
      }
    }
    return new Answered(
        query,
        canonical,
        Hash.of(canonical),
        unitProof(asked, proof, trees),
        results,
        doubts,
        warning,
        RowTotals.of(asked, answer),
        authors,
        answer.next(),
        heldBytes + doubts.stream().mapToLong(doubt -> 4L * doubt.text().length()).sum());
  }

  /** This page of one row as a whole answer, if that row is the record. */
  Answered only(RecordId id) throws ApiException {
    if (Answer.decode(answer).results().stream()
        .noneMatch(row -> row instanceof Report report && report.id().equals(id))) {
      throw new ApiException(404, "That key has no such candidate at this frontier.");
    }
    return new Answered(
        query,
        answer,
        answerHash,
        unitProof,
        results,
        doubts,
        warning,
        summary,
        authors,
        null,
        heldBytes);
  }

  Answered withDoubts(List<KeyDoubt> all) {
    return new Answered(
        query,
        answer,
        answerHash,
        unitProof,
        results,
        all,
        warning,
        summary,
        authors,
        next,
        heldBytes);
  }

  static void addAuthors(Result result, LongConsumer authors) {
    switch (result) {
      case Result.Sum sum -> sum.parts().forEach(part -> authors.accept(part.unit()));
      case Result.Latest latest ->
          latest.mentions().forEach(one -> authors.accept(one.id().unit()));
      default -> result.ids().forEach(id -> authors.accept(id.unit()));
    }
  }

  private static byte @Nullable [] unitProof(Query asked, ReadPoint proof, StateTrees trees) {
    if (!(asked instanceof Query.Unit one) || one.page().after() != null) {
      return null;
    }
    Encoder out = new Encoder();
    UnitProof.of(proof.frontier(), one.unit(), trees).write(out);
    return out.toByteArray();
  }
}
