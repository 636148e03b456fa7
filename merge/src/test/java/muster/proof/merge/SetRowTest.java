package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SetRowTest {
  private static final Series SERIES = new Series("k", "a", Op.SET);
  private static final List<Mention> MENTIONS =
      LongStream.range(1, 101)
          .mapToObj(unit -> new Mention(new RecordId(unit, 0, Hash.ZERO), unit % 50))
          .toList();
  private static final Content USUAL = content("a");
  private static final Content ODD = content("b");

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 49, 99, 100})
  void anAbridgedRowHasTheWinnerAndTheContestOfTheWholeOne(long oddUnit) {
    Function<Mention, Content> contents = mention -> mention.id().unit() == oddUnit ? ODD : USUAL;

    Result.Latest whole = SetRow.of(SERIES, MENTIONS, contents, Page.FIRST);
    Result.Latest abridged = SetRow.of(SERIES, MENTIONS, contents, Page.FIRST.abridging());

    assertThat(whole.candidates()).hasSize(100);
    assertThat(abridged.candidates()).hasSize(whole.contested() ? 2 : 1);
    assertThat(abridged.winner()).isEqualTo(whole.winner());
    assertThat(abridged.contested()).isEqualTo(whole.contested());
    assertThat(abridged.mentions()).isEqualTo(MENTIONS);
    Answer answer = new Answer(List.of(abridged), null);
    assertThat(Answer.decode(answer.encode())).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource({"0, 99", "1, 1 99", "49, 49 99", "99, 49 99", "100, 99 100"})
  void aListOfContestedKeysHasTheWinnerAndTheHighestThatDiffers(long oddUnit, String units) {
    var query = new Query.Contested(Keys.all("k"), Page.FIRST);

    Result.Latest row =
        SetRow.answering(query, SERIES, MENTIONS, one -> one.id().unit() == oddUnit ? ODD : USUAL);

    assertThat(row.candidates())
        .extracting(one -> Long.toString(one.id().unit()))
        .containsExactly(units.split(" "));
    assertThat(row.contested()).isEqualTo(oddUnit != 0);
  }

  @Test
  void aRowAtTheLimitIsWhole() {
    assertThat(
            SetRow.of(SERIES, MENTIONS.subList(0, 8), _ -> USUAL, Page.FIRST.abridging())
                .abridged())
        .isFalse();
    assertThat(
            SetRow.of(SERIES, MENTIONS.subList(0, 9), _ -> USUAL, Page.FIRST.abridging())
                .abridged())
        .isTrue();
  }

  private static Content content(String letter) {
    return new Content(Bytes.utf8(letter.repeat(Page.WHOLE_ROW_BYTES / 8)), 0, Hash.ZERO, null);
  }
}
