package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.Test;

/** Pins the bytes that hubs sign. The hexadecimal here is spelled out from spec/queries.md. */
class AnswerFormatTest {
  private static final RecordId ID = new RecordId(2, 3, Hash.ZERO);
  private static final String ID_HEX = "0000000000000002 03" + "00".repeat(32);
  private static final Content CONTENT =
      new Content(Bytes.utf8("1"), 1, Hash.ZERO, Bytes.utf8("b"));
  private static final String CONTENT_HEX = "0131 01" + "00".repeat(32) + "01 62";
  private static final Report REPORT =
      new Report(series(Op.LOG), ID, 5, "r", List.of(ID), CONTENT, Report.Status.REPEAT, true);
  private static final String REPORT_HEX =
      ID_HEX + "0000000000000005 0172 01" + ID_HEX + CONTENT_HEX + "01 01";

  private static final Answer ANSWER =
      new Answer(
          List.of(
              new Result.Latest(series(Op.SET), List.of(new Candidate(ID, 5, CONTENT))),
              new Result.Sum(
                  series(Op.ADD), List.of(new Part(2, BigInteger.valueOf(-40), 1, 3, 5))),
              new Result.Log(series(Op.LOG), List.of(REPORT)),
              REPORT),
          new Place(series(Op.LOG), ID));

  @Test
  void queriesHaveTheDocumentedBytes() {
    assertThat(new Query.Values(Keys.one("road", "R12"), Page.FIRST).encode())
        .isEqualTo(hex("04 00 04726f6164 03523132 01 e807 00 00"));
    assertThat(new Query.History(Keys.all("k"), Page.first(1).withBlobs()).encode())
        .isEqualTo(hex("04 01 016b 00 00 01 01 00"));
    assertThat(
            new Query.Unit(
                    2, 3, Page.first(1).startingAfter(new Place(null, ID)).in(QueryVersion.V1))
                .encode())
        .isEqualTo(hex("01 02 0000000000000002 03 01 00 01 00 01" + ID_HEX));
  }

  @Test
  void answersHaveTheDocumentedBytes() {
    String latest = "00 016b 0161 00 01" + ID_HEX + "0000000000000005" + CONTENT_HEX;
    String sum = "00 016b 0161 01 01 0000000000000002 01d8 01 03 0000000000000005";
    String log = "00 016b 0161 02 01" + REPORT_HEX;
    String single = "01 016b 0161 02" + REPORT_HEX;
    String next = "01 01 016b 0161 02 01" + ID_HEX;
    byte[] bytes = hex("01 04" + latest + sum + log + single + next);

    assertThat(ANSWER.encode()).isEqualTo(bytes);
    assertThat(Answer.decode(bytes)).isEqualTo(ANSWER);
    assertThat(ANSWER.hash()).isEqualTo(Hash.of(bytes));
  }

  @Test
  void changedBytesAreRefusedOrAreTheOnlyEncodingOfSomethingElse() {
    Page page = Page.FIRST.startingAfter(ANSWER.next());
    assertCanonical(ANSWER.encode(), bytes -> Answer.decode(bytes).encode());
    assertCanonical(
        new Query.Values(Keys.all("k"), page).encode(), bytes -> Query.decode(bytes).encode());
  }

  @Test
  void queriesPastTheLimitsAreRefused() {
    assertThatThrownBy(() -> Page.first(10_001)).hasMessageContaining("1 to 10000 rows");
    assertThatThrownBy(() -> Keys.one("k", "x".repeat(1025))).hasMessageContaining("1024 bytes");
    assertThatThrownBy(() -> Keys.prefix("k", "\ud83d")).hasMessageContaining("Unicode");
  }

  private static void assertCanonical(byte[] good, UnaryOperator<byte[]> reencode) {
    for (int at = 0; at < good.length; at++) {
      byte[] cut = Arrays.copyOf(good, at);
      assertThatThrownBy(() -> reencode.apply(cut)).isInstanceOf(MalformedException.class);
      for (int value : new int[] {0, 1, 2, 3, 0x7f, 0x80, 0xff}) {
        byte[] changed = good.clone();
        changed[at] = (byte) value;
        try {
          assertThat(reencode.apply(changed)).isEqualTo(changed);
        } catch (MalformedException refused) {
          assertThat(changed).isNotEqualTo(good);
        }
      }
    }
  }

  private static Series series(Op op) {
    return new Series("k", "a", op);
  }

  private static byte[] hex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }
}
