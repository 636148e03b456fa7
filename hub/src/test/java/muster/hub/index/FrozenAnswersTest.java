package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.kv.MemoryHome;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A released version of a query must get the bytes that its release signed, for good. The hashes
 * were taken from the merges of 0.4.0, 0.4.1 and 0.5.0, on the same logs, so neither they nor the
 * generators may change. Only audits still answer by version 1.
 */
class FrozenAnswersTest {
  private static final int SEEDS = 50;

  @ParameterizedTest
  @CsvSource({
    "V1, plain, 0, 224b35995d7a2088e1912a0a8f045dd3",
    "V1, details, 0, 5e7cc2fc8135ec176ec28f7bc1f850bb",
    "V1, details, 50, 3c75e52f9815745ace6dc301a36c28b2",
    "V1, details, 100, 03fad57c1dc5d82b0c373e58d20dce6b",
    "V1, details, 150, 803a090c592f2c0d1ba17a7310401b59",
    "V1, fields, 0, 9a14fefc6df87714fe3e4b3779302a4e",
    "V1, fields, 50, 9c899dd5161c64e15febfdc369ce28bc",
    "V2, plain, 0, 5c200d99d7483c074d864720a1be0c2c",
    "V2, details, 0, 70ab7d93ad94d83332c7b6a094f0ad56",
    "V2, details, 50, 2fb9b3721b969e51e43e5c1ae3c270d5",
    "V2, details, 100, aab7506196bcbfa4da6a7a5791db0ccc",
    "V2, details, 150, 66dc4c25a15d96bfcab3e0a189e4ef81",
    "V2, fields, 0, b76ba323bea9303e278bd8c78ef30d52",
    "V2, fields, 50, ad750064bb41325d269748ec092bdd75",
    "V3, plain, 0, bb51a4803554b284a57480a9c4e866b9",
    "V3, details, 0, adf5e9963db93d915e45ad49f0553ed2",
    "V3, details, 50, e08e417e2e62aa433e6b566f7aa92807",
    "V3, details, 100, 5b56a8af46fcf79a61e3826e7392031d",
    "V3, details, 150, 4bc32ab33eff4cc438d6baf2d057dfe4",
    "V3, fields, 0, 7b47642faf4d7cb86566dc662c1f6b7f",
    "V3, fields, 50, 114c7a85d496e83c1d88f2812aee8170"
  })
  void theMergeAndTheIndexAnswerAsThatReleaseDid(
      QueryVersion version, String family, int firstSeed, String frozen) {
    Encoder hashes = new Encoder();
    for (int seed = firstSeed; seed < firstSeed + SEEDS; seed++) {
      RandomLogs logs =
          switch (family) {
            case "plain" -> new RandomLogs(seed);
            case "details" -> RandomLogs.withDetails(seed);
            default -> RandomLogs.withFields(seed);
          };
      Index index = logs.index(new MemoryHome());
      IndexTest.catchUp(index, logs.holdings(logs.all()));
      for (Cut at : List.of(logs.all(), logs.below(logs.all()), logs.limited(logs.all()))) {
        for (Query latest : queriesOn(logs)) {

          Query query = latest.with(latest.page().in(version));
          Answer answer = at.merge(query);
          if (version != QueryVersion.V1) {
            // What the index keeps of this must not serve the next.
            assertThat(index.answer(latest, at.frontier(), at.roster())).isNotNull();
            assertThat(index.answer(query, at.frontier(), at.roster()))
                .as("seed %d: %s", seed, query)
                .isEqualTo(answer);
          }
          hashes.bytes(query.encode()).hash(answer.hash());
        }
      }
    }

    assertThat(Hash.of(hashes).hex().substring(0, 32)).isEqualTo(frozen);
  }

  private static List<Query> queriesOn(RandomLogs logs) {
    Keys key = Keys.one(RandomDetails.KIND, "a");
    Keys kind = Keys.all(RandomDetails.KIND);
    RandomQuestions questions = new RandomQuestions(logs.random);
    return List.of(
        new Query.Values(kind, Page.FIRST),
        new Query.Doubts(key, Page.FIRST, DoubtRules.THIRD),
        new Query.Doubts(kind, Page.FIRST, DoubtRules.THIRD),
        new Query.Overruled(key, Page.FIRST),
        new Query.Newest(key, Long.MAX_VALUE, false, Page.FIRST),
        new Query.Counts(kind, Page.FIRST),
        new Query.Sheets(kind, Page.FIRST),
        logs.query(),
        questions.question(),
        questions.question(),
        questions.question());
  }
}
