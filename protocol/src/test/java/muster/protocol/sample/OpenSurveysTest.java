package muster.protocol.sample;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OpenSurveysTest {
  private final List<Consumer<Survey.Result>> begun = new ArrayList<>();
  private int ending;
  private int answered;

  @Test
  void everyRequestIsAnsweredByASurveyThatBeganAfterIt() {
    OpenSurveys surveys = new OpenSurveys((_, end) -> begun.add(end));
    for (int request = 0; request < 100; request++) {
      int begunBefore = begun.size();
      surveys.ask(
          new OpenSurveys.Scope(null, 1),
          _ -> {
            assertThat(ending).isGreaterThanOrEqualTo(begunBefore);
            answered++;
          });
    }
    for (; ending < begun.size(); ending++) {
      begun.get(ending).accept(null);
    }
    assertThat(answered).isEqualTo(100);
    assertThat(begun).hasSize(21);
  }
}
