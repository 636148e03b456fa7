package muster.lab.lie;

import java.math.BigInteger;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Result;

/** The answers of a hub that wants every truck sent: roads are open, and depots are full. */
final class WrongAnswers {
  private static final BigInteger MORE_STOCK = BigInteger.valueOf(1_000);

  private WrongAnswers() {}

  static Answer instead(Query query, Answer truth) {
    return switch (query) {
      case Query.Values _ ->
          new Answer(truth.results().stream().map(WrongAnswers::instead).toList(), truth.next());
      case Query.Doubts _ -> new Answer(List.of(), null);
      default -> truth;
    };
  }

  private static Result instead(Result truth) {
    return switch (truth) {
      case Result.Sum sum ->
          new Result.Sum(sum.series(), sum.parts().stream().map(WrongAnswers::inflated).toList());
      case Result.Latest set ->
          new Result.Latest(
              set.series(), set.candidates().stream().map(WrongAnswers::reopened).toList());
      default -> truth;
    };
  }

  private static Part inflated(Part part) {
    return part.plus(new Part(part.unit(), MORE_STOCK, 0, part.position(), part.timeMillis()));
  }

  private static Candidate reopened(Candidate truth) {
    Content said = truth.content();
    Bytes value = Bytes.utf8(said.valueText().replace("closed", "open"));
    return new Candidate(
        truth.id(),
        truth.timeMillis(),
        new Content(value, said.blobLength(), said.blobHash(), said.blob()));
  }
}
