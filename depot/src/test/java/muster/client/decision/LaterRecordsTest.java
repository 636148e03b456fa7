package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.input.RecordJson;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaterRecordsTest {
  @Test
  void aDecisionStoresNoRootOfTheLogThatHasYetToLeave() {
    String report = "{\"kind\":\"road\",\"key\":\"R1\",\"op\":\"set\",\"value\":1";
    RecordId first = new RecordId(7, 3, Hash.of(new byte[] {1}));
    RecordId second = new RecordId(7, 4, Hash.of(new byte[] {2}));
    String correction = report + ",\"supersedes\":[\"" + first.text() + "\"]}";
    Encoder out = new Encoder();

    new LaterRecords(
            List.of(
                new LaterRecords.Later(first, RecordJson.parse(report + "}")),
                new LaterRecords.Later(second, RecordJson.parse(correction))))
        .write(out);

    assertThat(HexFormat.of().formatHex(out.toByteArray()))
        .doesNotContain(first.root().hex().substring(0, 16), second.root().hex().substring(0, 16));
    List<LaterRecords.Later> read = Decoder.whole(out.toByteArray(), LaterRecords::read).records();
    assertThat(read).extracting(later -> later.id().position()).containsExactly(3L, 4L);
    assertThat(read.getLast().record().supersedes()).containsExactly(read.getFirst().id());
  }

  @Test
  void aDispatchersQueuedReportReplacesItsOwnLastAndNotThatOfItsPhone() {
    FieldRecord closed = set("\"closed\"");
    FieldRecord byPhone = closed.with(Details.NONE.withDevice(new Device(1, 5, null)));
    List<Candidate> saved =
        List.of(
            new Candidate(id(0), 5, Content.of(byPhone, false)),
            new Candidate(id(1), 5, Content.of(closed, false)));
    Answer signed = new Answer(List.of(new Result.Latest(Series.of(closed), saved)), null);

    Answer judged =
        new LaterRecords(List.of(new LaterRecords.Later(id(2), set("\"open\""))))
            .applyTo(
                new Query.Values(Keys.one("road", "R1"), Page.FIRST),
                Answer.decode(signed.encode()));

    assertThat(judged.results().getFirst().ids()).containsExactly(id(0), id(2));
  }

  @Test
  void queuedReportsCountOnlyIfTheyStayOutOfThePartsOfAProof(@TempDir Path temp)
      throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    MemoryUnit desk = cluster.enrol("desk");
    Terms terms = Terms.parse("T1", List.of("road:R1:state=open"), List.of(), List.of(), null);
    Grounds signed =
        new Dispatcher(desk.folder().path(), desk)
            .dryRun(terms, () -> cluster.hub, Duration.ZERO)
            .grounds();
    FieldRecord large = set("\"" + "x".repeat(400_000) + "\"");
    List<LaterRecords.Later> queued =
        LongStream.range(0, 3)
            .mapToObj(at -> new RecordId(desk.folder().self().id(), at, Hash.ZERO))
            .map(id -> new LaterRecords.Later(id, large))
            .toList();

    assertThat(new LaterRecords(queued.subList(0, 1)).fit(terms.judged(), signed)).isTrue();
    assertThat(new LaterRecords(queued).fit(terms.judged(), signed)).isFalse();
    assertThat(new LaterRecords(queued).follow(terms.judged(), signed))
        .as("a stored decision still holds")
        .isTrue();
  }

  private static RecordId id(long position) {
    return new RecordId(1L << 32, position, Hash.ZERO);
  }

  private static FieldRecord set(String value) {
    return FieldRecord.of(
        "road", "R1", Op.SET, 5, "", List.of(), value.getBytes(UTF_8), new byte[0]);
  }
}
